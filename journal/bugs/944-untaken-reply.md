# 944: A reply that no run had taken went to a changed label, or an added question

**Found by.** A model that wrote none of the code, on real nodes, when it attacked the first version of the [transcript](../transcript.md).

**How it showed.** The clerk's yes was committed as the director's, and a yes to "confirm?" bought an insurance.

**Cause.** A new reply needed only the calls of earlier runs, in any order and with any others among them.

**Fix.** It also needs their labels and progress. And each of those, and each wait that was open at the rewind, must follow the very outputs that it had followed. [The design page](../order-of-questions.md) has the rule, the wrong guesses and the cost.

**Not a bug.** If the earlier run was not listening yet, a question that is added *after* its last one causes no pause. The outside then sees exactly what a run with no rewind would show it.

**Test.** `QuestionOrderTest`, and `RepliesTest.aReplyThatNoRunHasTakenMayBeForALabelThatHasChanged`.

**Why the simulation missed it.** Its signals answered no question. Its dialogues now add, reword and move questions.
