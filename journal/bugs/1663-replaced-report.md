# 1663: A migration still moved a yes to another progress (partly open)

**Found by.** A model that wrote none of the code, on real nodes, in the fix of 1331.

**How it showed.** A fix published the old price and then a new one. A later yes to the old one bought at the new.

**Cause.** It was enough that the new code had shown the present report at some moment.

**Fix.** Both programs must also show the same at rest, or later replies are in doubt. That costs one more kind of pause.

**Still open.** A reply tuple comes while one progress is shown, and is not taken yet. Another progress follows, and a fix changes only the first. No fix has been tried. Comparing the reports at every event would cover it.

**Test.** `MigratedRepliesTest.aReportThatTheFixShowsAndThenReplacesIsChanged`, and `knownBugAnUntakenTupleOutlastsAFixOfAnEarlierReport`.
