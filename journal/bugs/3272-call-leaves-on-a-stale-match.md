# 3272: Only the first call after a match is checked

**Found by.** An outside review of release 0.6, on three real nodes. A trial found it too, as 3008.

**How it showed.** A booking charged its guest 3 s after its seat had been sold, and then aborted as sold out. A watchdog called 4 s after a heartbeat, with a patience of 8 s.

**Cause.** `Execution.needsCheck` asked only whether a claim was new since the last check.

**The fix.** A call with side effects, its cancellation, a response, a label or progress leaves only after a check that followed the run's last step. A drain with a report no longer counts as one that only starts timers, for which a view that *was* true is enough.

**Tests.** `CheckedOutputsTest`. The planted bug `later-output-is-unchecked`.

**Cost.** One round trip to the shards of its claims for each such output of a workflow that has matched. The purchase has none but its first calls, which were checked already.
