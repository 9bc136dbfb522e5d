# 940: A wait whose deadline had passed by the rewind changed its outcome (also 941 and 942)

**Found by.** A model that wrote none of the code, on real nodes, when it attacked the first version of the [transcript](../transcript.md).

**How it showed.** With a deadline from before the match, a timely quote was committed as late, and a deed said so. A wait that had timed out could not repeat its timer, so the next reply paused the workflow, or a later race changed its winner.

**Cause.** A wait with no time left had no timer. It ended at once, before any old input could reach it.

**Fix.** While there are old lines, such a wait gets a timer of 1 ms, and the journal records that. A first fix had covered only its old message or tuple.

**Test.** `RepliesTest.soDoesATimelyAnswer` and `aWaitWhoseDeadlineHasPassedTimesOutAgainAtOnce`.

**Why the simulation missed it.** No timeout of its programs is worked out from the clock.
