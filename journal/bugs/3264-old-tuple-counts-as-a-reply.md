# 3264: A tuple that is older than the workflow counts as a reply

**Found by.** An outside review of release 0.6, on three real nodes.

**How it showed.** An order took stock, sent a mail and read an old tax rate. It lost its stock, and was paused although nobody had replied.

**Cause.** An output that follows only matches on stock gets no position, so every tuple counts as newer.

**The fix.** None: it is open. Dating every output would make each such check fetch a position, also in Tidewell's purchase. It only causes a pause, and `asStock()` on the rate avoids it.

**Tests.** `NeedlessPausesTest`, marked as a known bug.
