# Joiners share a failed branch's exception (open in part)

**Found by.** An outside review of release 0.6, on real nodes.

**How it showed.** One joiner added a fee to a list in the exception and was cancelled. The other's committed bill had that fee.

**Cause.** A join copied results, and handed out failures as they were.

**Fix.** `JoinedFailure` gives the joiner the exception, and leaves a copy with the branch. That way round, the usual single joiner keeps the whole stack trace. An exception that cannot be copied is still shared, and `LeftoversTest` is expected to fail on that.

**Tests.** `SharersTest`.

**What failed.** At first such an exception went to its first joiner alone, and a second one halted the workflow. A tester showed two faults of that on real nodes. Workflows that 0.6 had parked after a payment were aborted by the upgrade, since the exception of `URI.create` has such a cause (4222). And a first joiner could make the exception savable, so that a checkpoint forgot who had it (4223). Both were worse than the sharing.

**Left to try.** Copy the JDK's fields of an exception as well, which would leave only exceptions that hold a stream or a `Matcher`.
