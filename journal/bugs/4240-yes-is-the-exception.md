# 4240: The yes is the seal's exception, and the new price needs none

**Found by.** A tester who attacked [the seal](../the-seal.md) on real nodes, just after it had landed.

**How it showed.** A purchase read its request's state, took a lot at 900 and published that. The approver rewrote the state, and a rival bought the lot. The rerun got the approval as its exception, took an older lot at 90,000, and committed. A price on a channel of stock did the same. Release 0.6 had paused both, so the seal had caused this.

**Cause.** The seal counted only what is newer than itself and not stock. Data that differs from what was shown need be neither.

**The fix.** A review lists the *premises* of the outputs that it removes: each match and peek before them, with what it found. Once the exception has found something new, the run must repeat them all before it sends a new call with side effects or commits. A cut makes it repeat them again. A premise that is not known can never be repeated.
Refusing the exception when a review sees two changes would have missed a price that changes during the rerun, and one that is only peeked at.

The premises were at first a set that began at the cut, which was not enough ([4480](4480-the-same-stock-buys-at-another-price.md)).

**Tests.** `SealTest.aYesThatIsTheExceptionBuysAtNoOtherPrice`, and `theExceptionHoldsIfAllElseIsAsItWas`.
This fix also made the tests blind to the planted bug `every-match-is-the-exception`, since a premise now paused the only story that had shown it. `soMayOneThatOnlyTheRerunLooksFor` has a second new tuple that is no premise.

**What it costs.** A workflow that loses one seat for another and also finds a new counter, both before a call, is paused unless the counter is stock. A sealed workflow stores up to 64 premises.
