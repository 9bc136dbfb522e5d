# 3201: A late yes to the old price buys at the new one

**Found by.** An outside check of clients' requests against the promises, on real nodes.

**How it showed.** A purchase published 900 and needed no approval for it. The price became 90,000, and the rerun published that and waited. An approver who had seen only 900 said yes, and 90,000 was committed.

**Cause.** A run that had ended without listening had "asked nobody", so its outputs raised no doubt.

**The fix.** Every removed output sets [the seal](../the-seal.md), and only a waiver lifts that.

**Tests.** `SealTest.aLateYesToWhatARunHadOnlyShownDoesNotBuyAtTheRerunsPrice`, `norDoesOneToARunThatWasCutWhileItSlept`, and `RandomApprovalsTest`.

**What it costs.** A true yes to the new price needs a waiver too. That is [bug 3006](3006-fresh-approval-is-paused.md).

**Wrong guesses.** A first fix ended the doubt once the rerun had sent a call with side effects of its own. A yes to the old progress could still come after that call.
