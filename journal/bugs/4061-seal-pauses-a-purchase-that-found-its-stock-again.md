# The seal pauses a purchase that has found its stock again

**Found by.** `ChaosIT`. Both long runs never drained, because two purchases in each were paused. No release had the bug.

**How it showed.** A purchase was rewound at its `tryTake` of stock while the approver's call was out. The rerun found the same stock, and the approver's posted answer then paused the purchase.

**Cause.** `Seal.admitPost` refused a posted answer to every call that an earlier run had sent. A seal that had no cause kept no premises, so it could not tell that the rerun had found all of them again.

**Fix.** A seal keeps its premises whether or not it has a cause. A posted answer passes if the seal has no cause and no old reply, and the rerun has found every premise again. There is then no other data for which the answer could have been given.

**Why the tests missed it.** No test of the seal had a rerun that finds the same stock while a call is out.

**Test.** `RestockedPurchaseTest` takes an item away in the middle of a Tidewell purchase, and brings it back after each of six delays. It fails if the exemption is taken out.
A posted answer of the auditor would itself be a reply, and the kit's own puts are too coarse to land inside a rewind, so two workflows move the stock.

**The first fix was too wide.** It let a yes to 900 buy at 90,000 in six ways ([4480](4480-the-same-stock-buys-at-another-price.md)). The rerun must now also have repeated every output.
