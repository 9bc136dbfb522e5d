# A promoted cluster paid for an order that it had never committed

**Found by.** A tester, on real processes.

**How it showed.** A link lost its packets for 0.3 s, which delayed the seal of one shard's part of a recovery point. Meanwhile an order was committed on another shard, above the point's position, and a workflow saw it.
The point had the workflow's call or peek, but not the order. The promoted cluster sent the payment, and a restored one committed a receipt. Backup files were cut by the same code.

**Cause.** `LogTail` kept a shard's whole log up to the first command that mentioned a position above the cut's. An append with a peek, a label or a call mentions none, although it can rest on another shard's commit.
Two earlier bugs of this kind had each been mended with one more field: a report's snapshot, and `listed_at`.

**Options.** Only the last was built.

| Option | Why not |
| --- | --- |
| After the opening, keep a workflow's commands only if it commits below the position | It drops commands from the middle of the log. It also drops a call whose answer was acknowledged before the position was taken, and a backup must have that answer. |
| Fetch a position for each command while a cut is open | It is exact, even for what clients carry from one request to the next. But it adds a round trip to a large part of a standby's appends, and stops homes while no position can be had. |
| Give each append a position at or above all that it has seen | Each way to see something must remember to report one, and pauses and tickets need their own. That is how this bug came about. |
| **A Lamport clock below all protocols** | Chosen. |

**Fix.** Each lane keeps the latest position that it knows to have been given out (`Router.latestPosition`). Fetching a position raises it, and so does taking the lead of a shard that has later commits. Every request, response and wake carries it.
While a cut is open, a leader writes it into each command when it proposes that, and the tail ends at the first command that has the cut's position or a later one.

Nothing that is needed is lost. Such a command was proposed after the position was given out, and a commit's attempt and holds are proposed before it takes its own. A standby's promise is about what was applied before the opening, which is no part of the tail.
The first plan was to look at the clock when a command is applied. That is wrong, since an attempt's position is fetched while its append is still being replicated.

**What is left.** A client can carry knowledge past the clock. Under a backup it can read a commit above the position on one node, and send a transaction to another, in the moment before that node or the home has heard of any later position. The backup may then have that transaction.
By reading, a message or a posted answer can do the same. The start of a workflow cannot, although we had said so: it fetches a position to learn of deploys, and so raises the clock. `BackupCutTest` shows both, and is expected to fail on the transaction.
A fix to try is for `StampingLog` to fetch a position before these three commands while a cut is open and the archive is no standby. It does that for some messages already. It was not built, since the path of starts was being rewritten.
Under a standby it cannot, since the read waits for a later recovery point. During a rolling upgrade, nodes of release 0.6 pass no clock on, so the old rules stay in `LogTail`.

**Test.** `BackupCutTest.aBackupHasNothingThatAWorkflowDidOnSeeingALaterCommit` failed in all four cases without the fix. `LogTailTest` has the rule.
The simulation had judged only tuples and outcomes after a restore, and a restored journal showed in neither. Its new `JournalCheck` reads the peeks and matches in each restored tail.

**Cost.** About 23 bytes and one shallow copy for each request, response and wake that leaves its lane, and as many bytes for each command while a cut is open. There is no new round trip.
