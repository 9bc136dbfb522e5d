# 1001: Harmless rewinds paused workflows (partly open)

**Found by.** The project's own tests, which expected those pauses.

**How it showed.** A loop that only polls, or two waits with no call between them, needed a waiver after any rewind. A reply on a second mailbox was judged only once the first had caught up.

**Fix.** The [transcript](../transcript.md). `RandomConversationsTest` has polls and three mailboxes, and fails on any pause if nothing has changed. `CatchingUpTest` has the second mailbox of a changed run, which is now paused at once.

**Still open.** `while (flow.now().isBefore(due))` makes fewer waits once `due` has passed, so the run is paused at its old reply. One such case committed before, by the rule for spare tuples.
Giving the old readings of the clock again would repeat the waits. But then no deadline would be firm, and a firm deadline is the cure for bug 803.

**Test.** `OpenRewindBugsTest.aLoopThatPollsUntilADeadlineKeepsItsReplyOnceThatHasPassed`. No loop of the simulation reads the clock.
