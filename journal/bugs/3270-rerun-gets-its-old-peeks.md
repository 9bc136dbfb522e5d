# 3270: A rerun gets its old peeks, and misses a timely reply

**Found by.** The project's own known issues. An outside review then showed it on real nodes.

**How it showed.** An order published a price and polled for an approval with `sleep` and `peek`. The price changed, the yes came during the rerun, and the order committed "no reply".

**Cause.** The rerun's first peek got what the first run's first peek had seen, and so on. Only the answer to a new call renewed them.

**The fix.** After any match with a number from [3256](3256-rerun-reads-an-old-clock.md), a peek reads the space. It keeps its memo only while a call with side effects is owed, since that call may quote it.

**Tests.** `FreshTimesTest.aRerunThatPollsSeesTheReplyThatComesMeanwhile`. The order sees the yes, and is paused since that may be meant for the old price. The planted bug `rerun-keeps-its-peeks`.
