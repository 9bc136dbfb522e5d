# 4245: A label just before two debits pauses the workflow

**Found by.** A tester who attacked [the seal](../the-seal.md) on real nodes, just after it had landed.

**How it showed.** Purchases labelled themselves "approved", debited two busy budgets, and then slept or waited for a vote. Of 60, 23 were paused with "A reply has come since". Release 0.6 had committed all.

**Cause.** The label leaves with the next append, which follows both takes. A new tuple of the second budget is then newer than an output that has followed the first take, and so is a reply. The old guard had an exemption for data that a rerun reads again.

**The fix.** With `atCommit` the label no longer leaves before the commit: see [bug 4244](4244-last-label-seals-during-a-vote.md). With a sleep it is open.
Dating an output by its place in the program would cure it. But `publish`, `read(price)`, `take(approval)` would then no longer count its approval as a reply to the price, and we had no time to test that.

**Tests.** `NeedlessPausesTest`, marked as a known bug.
