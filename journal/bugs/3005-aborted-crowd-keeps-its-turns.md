# 3005: Purchases that abort keep their turns on a counter

**Found by.** A trial that built a purchase system on release 0.6.

**How it showed.** Three hundred purchases debited one budget and drew a number on another shard. Once the budget was used up, they aborted at three a second, and others waited for 30 s.

**Cause.** After four conflicts a shard lets a failed attempt keep its turn. The worker did not know that rule, so it did not give the turn up, and each turn had to lapse.

**The fix.** Both use one rule, `KeptTurns`. The worker gives such a turn up whenever the workflow ends, waits or is dropped.

**Tests.** `ConflictRetryTest.aRunGivesUpTheTurnThatItsShardHasKeptAfterAFailedAttempt`.

**Cost.** One more message at the end of a workflow that has had four conflicts.
