# 4241: The posted answer to a call that is sent again passes the seal

**Found by.** A tester who attacked [the seal](../the-seal.md) on real nodes, just after it had landed.

**How it showed.** A purchase gave up its request for approval at 900. Its rerun at 90,000 sent the call again under the same key, so nobody was asked again, and the late yes was committed. Release 0.6 did the same.

**Cause.** `OldCalls` did not count a call as an earlier run's if that run had given it up.

**The fix.** Every call with side effects of an earlier run counts, whatever became of it.

**Tests.** `SealTest.aLateAnswerToACallThatIsSentAgainMayBeForTheRunBefore`.

**What it costs.** The posted answer to such a call needs a waiver.
