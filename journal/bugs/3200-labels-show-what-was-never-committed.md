# 3200: Labels and progress show values that were never committed

**Found by.** A record of a cluster under load. An outside review found it too, as 3260.

**How it showed.** In a crowd on one counter, clients saw numbers that a rival had only staged. An order that its replay aborted kept the label "ordered" for good.

**Cause.** The report of the last step went with the attempt to commit, and the home showed it at once.

**The fix.** That report is part of the ending, and the home applies it when the ending holds. The abort of a replay carries the replay's report. A workflow that waits for votes does not show it either, and a veto drops it. `Finish` checks that no ending is appended with a report beside it.

It needs no gate for a rolling upgrade: a worker appends only to a home of its own release.

**Tests.** `CheckedOutputsTest`. The planted bug `last-labels-show-before-the-commit`.

**Wrong guesses.** The first form put the report into every ending that was not a pause, so a vetoed order still ended as "ordered".
