# 1331: A migration moved a reply to a changed report

**Found by.** Reading, while [993](993-migration-moves-a-reply.md) and [1364](1364-migration-adds-a-question.md) were fixed. Shown in the test kit only.

**How it showed.** A buyer said yes to what a workflow showed as its progress. A fix changed that, and took the old yes.

**Cause.** A migration compared calls, and no labels or progress.

**Fix.** `ShownReports` compares what both programs show at each reply, and at an open wait for one. A difference refuses the migration. If only the present report differs, a memo puts later replies in doubt.
A fix may still add labels of other names, or a first progress. Comparing the sums that a rewind compares would have refused those too.

**Test.** `MigratedRepliesTest`, from `anAwaitedReplyKeepsItsReport` on. No fix in the simulation changes a report.

**Cost.** Such a fix needs `--allow-repeats`, or a waiver at the next reply.

**What is no bug.** A message comes before its wait, and a fix adds a question in the part that has not run yet. The message then counts for that question.
But so it does if the new code has run from the start, with the same requests and inputs at the same times. The migration has moved nothing: the program asks twice, and listens once.
`aMessageThatIsAheadOfAQuestionFaresTheSameWithoutAMigration` runs both.

A second model has tried to refute this page's argument: [its verdict](../limits/second-reading.md).
