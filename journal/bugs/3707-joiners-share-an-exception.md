# Joiners share a failed branch's exception

**Found by.** An outside review of release 0.6, on real nodes.

**How it showed.** One joiner added a fee to a list in the exception and was cancelled. The other's committed bill had that fee.

**Cause.** A join copied results, and handed out failures as they were.

**Fix.** `JoinedFailure` gives the joiner the exception, and leaves a copy with the branch. That way round, the usual single joiner keeps the whole stack trace.

A copy now also takes the fields that the JDK declares, as in a `ParseException` or the cause of a failed `URI.create`. A checkpoint still refuses those, since another JDK may have other private fields.
That leaves an exception which holds a stream, a `Matcher` or the like. Its first joiner gets it, and a marker stays behind. A second join pauses the workflow as `unsavable`.

**Tests.** `SharersTest` and `LeftoversTest`.

**What failed.** At first such an exception went to its first joiner alone, and a second one halted the workflow. A tester showed two faults of that on real nodes. Workflows that 0.6 had parked after a payment were aborted by the upgrade, since the exception of `URI.create` has such a cause (4222). And a first joiner could make the exception savable, so that a checkpoint forgot who had it (4223). Both were worse than the sharing.

The present fix differs from that one in three ways. The JDK's exceptions are copied, the second join pauses and does not abort, and the marker replaces the exception, so a checkpoint cannot forget it.

**Cost.** A workflow that joins one failed branch twice, whose exception holds a `Matcher` or a stream, went on before and is now paused. That includes one that 0.6 has parked. The scripts of 4222 and 4223 were not run again.
