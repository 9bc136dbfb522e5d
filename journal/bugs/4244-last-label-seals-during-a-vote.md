# 4244: A last step's label seals a workflow that waits for its votes

**Found by.** A tester who attacked [the seal](../the-seal.md) on real nodes, just after it had landed.

**How it showed.** A purchase with two budgets, an `atCommit` and a label in its last step was paused at its second budget, when others debited both during the vote. Nobody had seen the label.

**Cause.** A run that waits for its votes has not ended, so its append counted all its outputs as heard, although it held the label back.

**The fix.** An append of a run whose root has returned says nothing, unless it shows a report.

**Tests.** `SealTest.aLastLabelIsNoOutputWhileTheVotesAreAwaited`.

**What is left.** An output is dated by the append that carries it. So a label just before two busy debits, with a sleep after them, counts as following the first debit, and can still cause a pause.
