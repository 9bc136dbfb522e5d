# 810: A message was kept from its own wait

**Found by.** A model that wrote none of the code found it, on real nodes.

**How it showed.** A run with one wait fewer told the buyer "you never replied".

**Cause.** Any timer of a listener made up for a missing timeout.

**Fix.** The [transcript](../transcript.md), which has the wrong guesses and the cost. A timer that is not the next line departs, and a reply is left. So the workflow is paused.

**Test.** `RepliesTest.aReplyIsNotKeptFromItsWaitUntilThatTimesOut`.

**Why the simulation missed it.** Its listeners to mailboxes never changed their waits.
