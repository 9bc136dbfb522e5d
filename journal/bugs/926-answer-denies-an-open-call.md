# An answer by hand did not find the call that the pause named

**Found by** a model that tested the operator's commands on a real node, and wrote none of the code.

**How it showed.** `fermata answer` said "has no open call" for a vote, and for a deed that a rewind had cut off.

**Cause.** It knew only the calls that a branch waits for.

**Fix.** It also takes the open calls of the call table, and knows them by their `Idempotency-Key` too, which is what a pause prints.

**Test.** `AnswerCommandTest.anOpenCallThatNoBranchWaitsForGoesByAnyOfItsNames`. The simulation runs no commands.

**Cost.** None.
