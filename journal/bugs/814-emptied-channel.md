# 814: A sleep was skipped after a sibling had emptied a channel

**Found by.** A model that wrote none of the code found it, on real nodes.

**How it showed.** A workflow committed a new price at once, though it sleeps for 8 s after reading it.

**Cause.** A private channel's past was forgotten when it became empty, though a failed match there carries the taker's news. So the sleeper's past was the same, and it kept its fired timer.

**Fix.** The pasts of the last 64 emptied channels are kept, and older ones are folded into one. A match that finds too few on a private channel merges them.
One shared past for all would have restarted the deadlines of unrelated branches. Pasts now differ from those of earlier releases, so a timer that a plain replay reaches is always kept.

**Test.** `RepliesTest.aSleepStartsAfreshIfAnEmptiedChannelLedToIt`.

**Why the simulation missed it.** Its branches told each other news only by a put.
