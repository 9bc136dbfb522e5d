# 3271: A timeout that began before a change does not start again

**Found by.** It was a stated limit of 0.6. An outside review showed it on real nodes.

**How it showed.** An approved order gave its buyer 8 s to cancel. The terms changed after 5 s, and the goods were shipped 3 s later.

**Cause.** A match that a reply has followed is never made again, so no timer after it started again.

**The fix.** For the case `replied`: when a review adopts a replay at the workflow's end, it cuts the journal before the timers that have fired since the last reply and the last output. They run again, and the cut removes no output, so it seals nothing.
The case `call`, in which the goods leave by a call, is open. That call cannot be told from a reminder: see [the seal](../the-seal.md#what-no-rule-can-tell).

**Tests.** `SealTest.aTimeoutAfterTheLastReplyStartsAgainAndSealsNothing`, and `itStartsAgainOnlyOnceSoABusyTupleStarvesNoApprovedOrder`.

**What it costs.** An approved workflow that ends with a wait takes that wait twice if a tuple that it has read has changed. After a second change the timer can still be early: see [bug 4242](4242-approved-order-never-ends.md).

**Wrong guesses.** We first meant to restart all timers since the last reply. That would have removed outputs, and so have paused approved orders for a harmless change.
