# 3262: A replay holds a new tuple against an old clock

**Found by.** An outside review of release 0.6, on three real nodes.

**How it showed.** An order aborts if its price is not valid yet. The price was replaced by one that was valid from just then, and the order aborted as "not-yet-valid", which had never been true.

**Cause.** The review accepted the abort of a replay that had the new tuple and the first run's reading.

**The fix.** If nobody has replied, such a run is rerun, and so reads the clock anew. After a reply the replay must keep the old clock, or every commit that holds a time would differ. That remains a limit.

**Tests.** `FreshTimesTest.aNewTupleIsNotHeldAgainstAnOldClock`.
