# 1404: A reply that undid a timeout was not checked

**Found by.** The simulation's dialogues, run [alone](../order-of-arrival.md#finding-rare-orders).

**How it showed.** A rewind changed a question, and its wait timed out. The yes to the first question then undid that timeout, and counted for the second.

**Cause.** Such a rewind cuts off the calls that had followed the timeout, so the check could not ask whether the run lacked a call. It asked nothing.

**Fix.** The transcript keeps whether the run that was cut off had lacked one. If so, that reply is in doubt like any other.
The first fix covered only patterns that name the workflow. In the simulation, a signal that a later wait had told of then still went to an earlier one.
The second covered every take, and paused a migrated workflow of `MigratedMatchesTest` that had asked nobody yet. A take before any output now counts as data, which leaves that case to [1000](1000-reply-that-looks-like-data.md).
A migration's trial seems to leave the flag set for no reason. That was not followed up.

**Test.** `OtherWaitsTest.aSpareReplyUndoesNoTimeoutOfAnotherQuestion`.

**Cost.** That pause, and one flag in the transcript's head.
