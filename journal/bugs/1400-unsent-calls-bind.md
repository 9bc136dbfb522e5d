# 1400: A call that never left bound the next run

**Found by.** The simulation's dialogues, run [alone and five times as many](../order-of-arrival.md#finding-rare-orders).

**How it showed.** One step made a call, and then took a timer and a reply. Its check failed, so the call never left. The next run could not send it before it had repeated the reply, and was paused though nothing had changed.

**Cause.** A rewind drops the lines behind an unsent call. But a sandbox drains before the check, and its rewind kept the drain's memos. On a lane, the first call after a load did not count as unsent.

**Fix.** A sandbox also returns the memos that a rewind on a lane would keep, from the same code. Any unrecorded call after the replay counts as unsent.

**Test.** `UnsentMemosTest`, and `RacingInputsTest.norToACallThatFollowedALoadAndNeverLeft`.

**Cost.** A sandbox's response has its new memos twice.
