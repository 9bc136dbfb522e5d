# Progress, labels and the notice of an ending

## The problem

A purchase waits for days. In a trial as a new user, the buyer's page, the approver's inbox and support's search all needed a copy of the running state in PostgreSQL.
The workflow kept that up to date by calls. The copy went stale at each cancel, since a cancel runs no code. One changed word in such a call made `migrate` refuse 1,006 workflows.

## A report is neither a tuple nor an event

| Option | Why not |
| --- | --- |
| Tuples that others see before the commit | Breaks promise 2. |
| Queries that run the workflow's code, as in Temporal | A page of 50 would load and replay 50 workflows, and cannot be indexed. |
| An event in the journal, as Temporal's search attributes are | Adding a label would make every running workflow diverge. |
| **State of the interpreter, which an append carries whole when it has changed** | Chosen. |

So a replay works the report out again, a rewind replaces it, and a migration brings the new code's. A parked workflow gets that in the migration's own command, and is not woken.
The history tells a worker which report the home has. Without that, each load of a labelled workflow would cost an append.

A label belongs to its branch. The tree knows nothing of that: `Reporter` drops the labels of ended branches whenever it is asked, which is cheap since there are at most 64.
The design had 32, but twenty quote branches with two labels each are an ordinary purchase. Counting equal labels once would have allowed 10,000 entries.

A changed report has its claims checked first, so that it never shows a guess or a mixture of two states. The check is a timer's, not a call's: it is enough that the view was true.

## The index

`StartIndex` repeats a workflow's entry under each of its labels, so all lists of one state are in the same order, and several can be intersected by seeking (a leapfrog join).

| Option for several labels | Cost |
| --- | --- |
| Scan the first, and test the records | A common first label reads every parked record. |
| Scan the rarest | Needs a count for each label, written at each change. |
| An entry for each set of labels | 2^n entries. |
| **Leapfrog** | About one seek for each entry of the rarest label, whichever that is. |

An ended workflow's entry is deleted from a locator, without reading its record. One bit of the locator now says that it has labels, so the others still need no read.

A bulk command is the client's loop over a list. Each step carries the labels as a condition, which the home's log judges. Working out what that does to a backup found
[a bug](bugs/restore-replays-a-skipped-cancel.md).

## `onEnd`

The operation is in the start, and not in an append, since a workflow can be cancelled before its first one. The command that ends the workflow detaches the call, so there is no ending without it.

Its key is a hash of the secret **and the body**. With the secret alone, a restored workflow that ends differently would send other bytes under a used key, and a service would drop them or refuse them.

A pulled feed of endings lost: aborts have no place in the serial order, so it would need a cursor for each shard, across splits.

## A child with a given id

Two things were safe only because children's ids were random.

**The id may be taken.** `ChildStarter` took any answer for a success.

| If another request has the id | |
| --- | --- |
| Drop the child, and log it | Loses a start that a commit has promised. |
| Abort the parent | Needs the child's home in the two-phase commit. |
| Run it under a random id | Whoever chose the id to prevent a second run gets one. |
| **Start it under a random id, paused as `id-taken`** | Nothing is lost or doubled, and lists, alerts and commands for pauses exist. |

**A workflow may have several starters.** A pin held one. A second parent would have replaced it and unpinned the child, while the first could still repeat its start.
Further starters get keys of their own, and one of them moves up when the first goes. So a purge still asks with one lookup. A list in one value would grow without bound when every purchase starts the same daily report.

## Measured

Three nodes with three replicas and 64 shards, and their client, **all on three cores** of a machine with a load of 17 to 28. [experiments/inbox](experiments/inbox) has the program.
Each parked workflow has five labels and its progress. A million were parked in 140 s, and took 545 MB on a node. Times are p50 / p99 of 200 requests, in ms, from one run each.

| A page of 50, over HTTP | 10 parked | A million, each shard asked for 50 | A million, each asked for its share |
| --- | --- | --- | --- |
| An inbox of 9,901 | 2.7 / 9.6 | 30.3 / 50.3 | **7.2 / 17.5** |
| A buyer's 100 | 2.5 / 9.8 | 4.4 / 12.9 | 4.6 / 11.2 |
| The inbox, and a label that half of all have | 1.4 / 6.6 | 36.2 / 67.9 | 13.4 / 31.1 |
| And one that a third have | 1.5 / 5.8 | 22.2 / 42.2 | 27.4 / 49.2 |
| The inbox and a buyer: one match | 1.2 / 6.5 | 2.8 / 5.3 | 4.9 / 10.9 |
| Two halves with nothing in common: an empty page with a `next` | 1.2 / 4.5 | 21.0 / 36.5 | 25.2 / 44.8 |
| No label | 2.7 / 8.8 | 20.2 / 34.1 | 6.1 / 14.7 |
| The inbox through the Java client | 4.4 / 17.5 | 30.8 / 63.3 | 11.2 / 29.0 |

**Wrong guess: "a page is 64 short range reads".** It was 64 range reads and 3,200 records, of which the merge kept 50. Ids are hashed, so a shard seldom has more than 7 of the 50.
It is now asked for that many, and all are asked again if that cuts the page short. By itself that gains 23 of 30 ms, and helps every list. It gains nothing where a join ends at its bound of 64 seeks a shard:
4,096 seeks take 21 to 27 ms here. Two rounds, first places and then records, would read only 50 records, but add a round trip and a second moment at which labels can differ.

**The bound was too high.** A second run, with the machine's load at 33, gave three labels 41.5 / 91.9 and the two halves 29.8 / 47.0, while the plain inbox stayed at 7.4 / 16.2.
So it is now 32 seeks. That fills the same pages here, and a search for two labels that seldom meet takes twice as many. One run, at a load of 30:

| A million, with 32 seeks | |
| --- | --- |
| An inbox | 6.8 / 16.5 |
| With a second label | 13.0 / 35.9 |
| With a third | 18.7 / 35.3 |
| Two halves with nothing in common | 16.8 / 36.5 |
| The inbox through the Java client | 12.5 / 32.0 |

| Through the Java client | 10 parked | A million |
| --- | --- | --- |
| Reading progress | 2.5 / 17 | 2.8 / 34 |
| From an answer until the progress that follows is read | 11.1 / 41 | 12.9 / 47 |
| From a cancel by label until `onEnd` arrives | 5.3 / 16 | 4.6 / 12 |
| From a retry by hand until the commit | 15.0 / 51 | 17.0 / 53 |
| From a commit until its named child's `onEnd` arrives | 6.5 / 20 | 6.9 / 28 |

In Chromium, the console shows an inbox after a median of 47 ms with 10 parked and 51 ms with a million, and one workflow after 19 and 16 ms.
A first try said 1 ms, since it waited for a text that the page before had too.

`list --label` takes 0.9 s at either size, which is the start of its JVM. For an inbox of 9,901, `pause` takes 9.5 s, `resume` 9.4 s and `cancel` 6.0 s.
`migrate` takes 2.8 s to find them all current. Cancelling 165,017 took 83 s and 97 s.

**What is left.** A scan passes over deleted entries until RocksDB compacts them. After all 330,000 workflows with one label were cancelled, its empty page took 40 to 75 ms.
After 9,901 it took 5 ms. A limit on skipped entries would need a change of the store's port, and compacting on deletions would cost every purchase. Neither was tried.

## In the simulation

Three runs in ten have `DossierLoad`, which rewinds, migrates, cancels and retries labelled workflows. Every run compares each shard's index with its records.
Its first 8 failures in 150 seeds were its own: restored dossiers waited for a tuple that had been put after the backup. It now puts that again.
Later seeds showed that it also left them paused there, which keeps a shard's clock and so its log going. It now resumes them. No check was changed for either.

Seven flaws are planted for it. Two were missed at first, by 100 seeds each. Dossiers changed no tuple, so they had no attempt whose proposal could be told too early.
And a workflow with an `onEnd` keeps its history in its record, so no labelled one was deleted from its locator. With a put, and labels in two plain programs, seeds 2 and 8 caught them.
