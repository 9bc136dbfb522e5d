# 945: Two questions changed places, and kept the order of their replies

**Found by.** A model that wrote none of the code, on real nodes, when it attacked the first version of the [transcript](../transcript.md).

**How it showed.** Each reply was committed for the other question.

**Cause.** The sum of a run's calls had no order.

**Fix.** Each call is hashed with its branch's last. Replies that come only after the rewind are not covered.

**Test.** `RepliesTest.theOrderOfABranchsQuestionsCounts`.

**Why the simulation missed it.** Its listeners ask one question at a time.
