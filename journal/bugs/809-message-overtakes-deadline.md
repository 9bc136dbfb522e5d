# 809: A message overtook a deadline in another branch

**Found by.** A model that wrote none of the code found it, on real nodes.

**How it showed.** An overdue payment was committed as early.

**Cause.** Only matches on the mailbox itself counted as misses.

**Fix.** The [transcript](../transcript.md), which has the wrong guesses and the cost. Every timer has a line, whichever branch has it.

**Test.** `RepliesTest.aMessageStaysBehindADeadlineInAnotherBranch`.

**Why the simulation missed it.** Its deadlines were all timeouts of the wait itself.
