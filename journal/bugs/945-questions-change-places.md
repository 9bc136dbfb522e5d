# 945: Two questions changed places, and kept the order of their replies

**Found by.** A model that wrote none of the code, on real nodes, when it attacked the first version of the [transcript](../transcript.md).

**How it showed.** Each reply was committed for the other question.

**Cause.** The sum of a run's calls had no order.

**Fix.** The first hashed each call with its branch's last. That missed labels, and replies that come only after the rewind. Now each call keeps a sum of what had led to it. [The design page](../order-of-questions.md) has the rule and the cost.

**Test.** `RepliesTest.theOrderOfABranchsQuestionsCounts`, and `QuestionOrderTest`.

**Why the simulation missed it.** No question of its programs moved before a wait. Those of its dialogues do.
