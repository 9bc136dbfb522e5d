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
