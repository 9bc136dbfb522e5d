# 944: A reply that no run had taken went to a changed label

**Found by.** A model that wrote none of the code, on real nodes, when it attacked the first version of the [transcript](../transcript.md).

**How it showed.** The clerk's yes was committed as the director's.

**Cause.** A new reply needed only the calls of earlier runs.

**Fix.** It also needs their labels and progress. So a workflow that has read the space and reports anything now stores a transcript.
Still open: such a tuple goes to a question that the new run *adds*. It would do the same without a rewind, and nothing tells it from a reply to that question.

**Test.** `RepliesTest.aReplyThatNoRunHasTakenMayBeForALabelThatHasChanged`.

**Why the simulation missed it.** No listener of its programs has a label.
