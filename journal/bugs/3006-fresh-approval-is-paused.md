# 3006: A fresh approval is in doubt

**Found by.** An outside trial as a new user, on real nodes.

**How it showed.** A purchase pinned its approved price and then asked for a delivery date. The price changed during that call, so it rightly asked again, and the new approval paused it. So did the first approval of an order that had shown "back order" while it waited for stock.

**Cause.** Both reruns remove an output, which sets [the seal](../the-seal.md).

**The fix.** None: it is open. A trial in which a removed read-only call raised no doubt lost the pause in 110 test cases, and 20 of those committed 90,000. The manual's third habit avoids it, and `changingEachMatch` shows a breach of that.

**Tests.** `NeedlessPausesTest`, marked as a known bug.
