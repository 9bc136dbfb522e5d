# 4242: An approved order never ends its last timer

**Found by.** A tester who attacked [the seal](../the-seal.md) on real nodes, just after it had landed.

**How it showed.** An order checked a budget, was approved and slept for 3 s, while others debited the budget once a second. It still ran after a minute. Release 0.6 committed it.

**Cause.** The fix of [bug 3271](3271-timeout-from-before-a-change.md) restarted the last timers at every change. We had known that, and had thought the status `starving` enough.

**The fix.** They start again only once for each last reply.

**Tests.** `SealTest.itStartsAgainOnlyOnceSoABusyTupleStarvesNoApprovedOrder`.

**What it costs.** If the tuple changes during the second wait too, that wait stands. The other choice was a pause for every approved order on a busy budget.
