# 1001: Harmless rewinds paused workflows (fixed)

**Found by.** The project's own tests, which expected those pauses.

**How it showed.** A loop that only polls, or two waits with no call between them, needed a waiver after any rewind. A reply on a second mailbox was judged only once the first had caught up.

**Fix.** The [transcript](../transcript.md). `RandomConversationsTest` has polls and three mailboxes, and fails on any pause if nothing has changed. `CatchingUpTest` has the second mailbox of a changed run. A run that catches up still holds other mailboxes back, for no longer than the timers that it repeats: a message that passed those would overtake its question.

**Still open.** `while (flow.now().isBefore(due))` makes fewer waits once `due` has passed, so the run is paused at its old reply.

**A fix that failed.** A run that was about to leave the old lines was first tried with the earlier readings of the clock. It passed the tests, and was taken out for [1360](1360-clock-turned-back.md). With fresh readings the run loses a timely reply, and with the earlier ones it may act on a new tuple at a time before that existed. Nothing shows which reading serves which purpose, so the pause stays.

**Why the pause is right there.** The new price came after `due`. A run that reads it must then get a time after `due`, or it is 1360 again. So it does not enter the loop, and cannot take the reply.
It can commit "none" to a buyer who replied in time, or stop. Its waits have changed, so this is no harmless rewind. The argument does not cover a price that came before `due`, if that is noticed later, or if the restarted polls run past it. Those pauses are needless, and the test shows the second.

**What ended it.** A replay now has the clock readings that the run really had, and it stands if it says and commits the same. So the loop keeps its reply, and pauses only if the new price reaches its commit.

**Test.** `AmbiguousRepliesTest.aLoopThatPollsUntilADeadlineKeepsItsReplyOnceThatHasPassed`.

A second model has tried to refute this page's argument: [its verdict](../limits/second-reading.md).
