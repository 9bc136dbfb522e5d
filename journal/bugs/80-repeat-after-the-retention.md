# 80. A repeat after the retention commits again

**Who found it.** It was a stated limit, and then an assumption. An outside review counted it as a bug, since two fixes were known.

**How it showed.** A transaction that was sent again after `--outcome-retention` put its tuple a second time.

**Cause.** An id was forgotten with its outcome, and [then looked new](../limits/T14-ids-after-the-retention.md).

**Fix.** A purge leaves the id in `UsedIds`, and a start with such an id gets 410 with `"forgotten": true`. A child whose parent chose such an id is paused as `id-taken`.
The cluster's own ids, those of triggers and of unnamed children, leave nothing: `StartGuard` already stops their repeats.
A `Purge` says whether it keeps ids, so an old log in which an id ran twice still applies to the same effect.

**What lost.** Ids with a date from the cluster need no record. But `curl` would need two requests, and an order number could no longer be an id.
A hash of the id has a fixed size, but a split could not tell whose it is, and ids that count up compress to less.

**Our wrong guess.** We had called this proven unfixable. The proof only showed that a fix needs a record of every id, and took the cost of that for impossibility.

**Tests.** `UsedIdsTest`, through a restart and a split, and three cases in `RetentionTest`.

**Why the simulation missed it.** It was built to avoid it: each purge waited 20 s for delayed starts, and a purged id was given to a new workflow on purpose.
Both are gone. It now repeats three purged starts in ten, and lets delayed packets meet the purge.

**Cost.** One key for each id, for good, which no retention bounds. Two reads of a missing key for each start on its leader. A program that used an id again after a week must choose new ones.
Ids that an earlier release had already purged cannot be known.
