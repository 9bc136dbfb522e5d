# 1663: A migration still moved a yes to another progress

**Found by.** A model that wrote none of the code, on real nodes, in the fix of 1331.

**How it showed.** A fix published the old price and then a new one. A later yes to the old one bought at the new.

**Cause.** It was enough that the new code had shown the present report at some moment.

**Fix.** Both programs must also show the same at rest, or later replies are in doubt. That costs one more kind of pause.

**What that left open.** A reply tuple comes while one progress is shown, and is not taken yet. Another progress follows, and a fix changes only the first. The yes to the first then counted for the fix's figure.

**Second fix.** The two programs' reports are compared at every event of the journal: a hash of each change, with the number of the event that followed it. If they ever differed, the migration goes through, and the workflow pauses at its next reply. The number matters, since two programs can show the same figures in the same order, and yet different ones at the event where the tuple came.

**Test.** `MigratedRepliesTest.aReportThatTheFixShowsAndThenReplacesIsChanged`, and `anUntakenTupleIsInDoubtAfterAFixOfAnEarlierReport`.
