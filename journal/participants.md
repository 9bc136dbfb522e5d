# Services that take part in the commit

**A prepare is a keyed question that keeps its request at the home. The command that ends the workflow turns each into a detached confirm or release. Both have one key in the call table, so it cannot hold both.**

## The problem

In a trial as a new user, 357 of 1,090 card authorizations were left open by rewinds and aborts. And data that had to stay in PostgreSQL needed a saga.

## The options

Only the chosen ones were built.

| Question | Option | Why it lost |
| --- | --- | --- |
| Who coordinates | The `Coordinator`, with a service as one more shard | Its holds last milliseconds, and are dropped by a restore. An authorization lasts days. |
| | **The call table** | It outlives rewinds, moves with splits and backups, and has an outbox. The commit protocol is untouched. |
| Who builds the confirm | The worker, like an after-commit call | A cancel has no worker, so the home must be able to build the release anyway. |
| | **The home.** A branch stages only the prepare's key | A dropped branch loses it like any staged effect. |
| When a dropped yes is released | At the end | The simplest, and no rewind could split a yes from its release. But a race's loser would hold a card for days. |
| | **At the next append** | The worker compares what stands with what its branches hold. Nothing tracks drops, so no path can forget one. |
| A rewind between a yes and its release | Move the cut back beforehand | Each checkpoint would need the span of every such yes, and a migration can undo a drop without any cut. |
| | **Replay, and rewind again if the run holds a released yes** | One test, where the run is about to act. It costs a second replay, and covers migrations. The home also refuses such a commit. |
| Where `atCommit` waits | As events of the root | Each pause would release a journaled yes, and so need a rewind. |
| | **Outside the journal** | No program sees a vote, so `Vote` reads its progress from the table. A released key is followed by its successor. |

## What did not follow at once

- **"Released" is two things.** The home releases a no by itself, but that answer must stand, or a worker that reloads would ask for ever. Only a cancel or a pause marks a prepare as given up.
- **A cancel can cross a yes.** So the worker takes every prepare that it cancels for released, whatever answer comes later.
- **A rewind that changes the first vote must release the later ones,** or the order of names no longer rules out a cycle.
- **A prepare is a question for rewinds, but a deed for the archive.** One that a promoted cluster did not know of would never end.
- **A release is never forgotten,** so a starving workflow could have grown its table without end. We saw that only on a second reading. Prepares now have a limit over all runs, and are not evicted.
- We had planned to release the votes after every refused attempt. They are kept unless the new run waits or asks otherwise, so a busy item costs the database one prepare. The price is that rows stay locked while a shard is away.

## PostgreSQL

A call's row in `fermata_votes` commits with its work, and a release commits the opposite row, so the primary key orders a release against a prepare that is under way.

- `PREPARE TRANSACTION` in a transaction that has failed is a silent rollback. A method that swallowed an exception would have said yes to nothing, so the row is read back first.
- Prepares that wait for a row can take the whole pool, and the confirm that would free the row then finds no connection. So only five run at once.
- The method runs in a Spring transaction. With a bare connection, a `JdbcClient` in it would have committed by itself.

One run, with three nodes, the application, PostgreSQL and the clients all on three cores of a crowded machine. All 7,701 sales committed on both sides, and nothing stayed prepared.

| Clients | Accounts | Sales a second | Median, s | Slowest, s |
| --- | --- | --- | --- | --- |
| 1 | 200 | 77 | 0.012 | under 0.05 |
| 1,000 | 2,000 | 290 | 0.78 | 3.4 |
| 50 | 1 | 68 | 0.71 | 1.2 |
| 1,000 | 1 | 37 | 5.4 | 26.3 |

A crowd on one row gets 503s, and the row then idles during their backoff. A larger one would outlast the 30 s of a vote.
That was left at first, since even at 68 a second one row serves only 2,000 in that time. It was [fixed later](bugs/1060-crowd-on-one-row-is-paused.md). These were weighed on paper:

| Option | Why not |
| --- | --- |
| Thousands wait in the application, as asynchronous requests | Each keeps a connection and the web server's buffers, in a heap that is not ours. |
| The application says 202, and queues | Its crash would pause all of them, where they are now sent again. |
| A home narrows its window of votes at each 503 | A service that fails at random would be throttled until its votes time out. |

## What checks it

| Race | Test |
| --- | --- |
| A rewind between a yes and its release | `ParticipantsTest.aRewindBetween…` |
| A release overtakes its prepare | `LedgerIT`, and the simulation's `PREPARE_AFTER_RELEASE` |
| A yes after the timeout | `ParticipantsTest.aYesAfterTheTimeout…` |
| A cancel against the commit | `PrepareEndingsTest.aCancelAgainst…`, at each millisecond |
| A restore that decides otherwise | `PrepareEndingsTest.aRestored…` |

The simulation's `Participants` judges each ending at the services, also after a promotion. [Planted bugs](planted-bugs.md) has the flaws that it catches.
`LedgerIT` holds nine workflows at different steps, and kills PostgreSQL, the application or all nodes.
