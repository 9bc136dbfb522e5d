# After a restore, an expiry or a dead letter sets off a deed again

**Found by.** A model that read the change which added the mark.

**How it showed.** An operator checks a consumer's channel, and resumes it. A restored expiry then moves a tuple there that the old cluster had moved too, and the consumer paid again.

**Cause.** A restored workflow pauses before it feeds a trigger. A trigger's own moves are transactions, which have no mark.

**Fix.** `Round.holdsMovesTo`: a marked trigger moves nothing to a channel that an unmarked one reads, and says so. Holding all its moves would leave lapsed offers on sale for no gain, since a marked reader's runs pause anyway.

**Test.** `RestoredDeedsTest.aMarkedTriggerMovesNothingToOneThatIsResumed`. No trigger of the simulation fed another.

**Cost.** Such an expiry must be resumed too.
