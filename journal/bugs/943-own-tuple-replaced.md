# 943: A replaced tuple under the workflow's id counted as a new reply

**Found by.** A model that wrote none of the code, on real nodes, when it attacked the first version of the [transcript](../transcript.md).

**How it showed.** A workflow took its own cart, and a rival replaced that. It was paused though no call had changed, or an overdue quote was committed as timely.

**Cause.** The new tuple was a departure, which dropped all old lines.

**Fix.** The match that has turned false gets its new tuple in place, and the run goes on following. That needs a take before any output, or an earlier run that had ended, or no call that is missing. Otherwise it still pauses.

**Test.** `RepliesTest.aTupleThatWasTakenBeforeAnyOutputMayBeReplaced`.

**Why the simulation missed it.** No pattern of its programs names the workflow.
