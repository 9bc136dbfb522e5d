# 3273: A yes buys at a new price if it comes in a way that is no reply

**Found by.** It was a stated limit of 0.6. An outside review showed it on real nodes.

**How it showed.** An order committed 90,000 on a yes to 900, if that yes was an HTTP response, the removal of a tuple, or a tuple on a channel of stock.

**Cause.** None of those is a reply, so the order was rerun and got its yes again.

**The fix.** For a removal: a sealed run is paused at a count, a list or a look in vain on a channel that is not stock, since those have no date. [The seal](../the-seal.md#removals) has the options.
The other two are open, and [no rule can tell them](../the-seal.md#what-no-rule-can-tell) from a receipt or a delivery.

**Tests.** `SealTest.aYesThatIsARemovalBuysAtNoNewPriceEvenIfNoLookHasSeenTheTuple`, and `RandomApprovalsTest`.

**What it costs.** A rerun past an output is paused at any such look, unless its channel is stock.
