# Joiners share a failed branch's exception

**Found by.** An outside review of release 0.6, on real nodes.

**How it showed.** One joiner added a fee to a list in the exception and was cancelled. The other's committed bill had that fee.

**Cause.** A join copied results, and handed out failures as they were.

**Fix.** `JoinedFailure` gives the joiner the exception, and leaves a copy with the branch. That way round, the usual single joiner keeps the whole stack trace. An exception that cannot be copied goes to its first joiner, and a second one halts the workflow.

**Tests.** `SharersTest`.

The review suggested sharing what cannot be copied. That would have kept the wrong answer for those.
