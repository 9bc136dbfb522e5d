# Runs, attempts and requests that the budget of memory did not count

These were left by the fixes of bugs [42](42-backlog-of-an-outage.md), [50](50-small-hoards-fill-the-heap.md) and [64](64-handover-too-large.md),
or were found by [listing every collection](../memory-audit.md).

## How it showed

The authors of the memory budget found them.

In one JVM, on a budget for a heap of 4 MiB: workflows that waited to read from a shard that was down all stayed on their worker. A home assigned any number of
runnable workflows. A new leader resumed every attempt in its store. Calls with large requests were all sent at once, and each load of a workflow read all its open requests.

## Cause

Only idle runs were charged. Assignments and calls in flight were not counted in bytes, and neither were the requests in a cached workflow.
Every replica kept each open attempt whole.

## Fix

- **Active runs are charged** (`ActiveRuns`). While their share is spent, a wake is kept as an id, and the workflow is loaded later. Runs that have been stuck for 2 s give way, youngest first, until half
  of the share is free. Their checks, loads and callbacks are cancelled, or they would keep the run on the heap.
- **Assignments are charged.** When their share is spent, starts get 429. At twice the share a home keeps nothing of a runnable workflow, and finds it again in its index (`Overflow`). Reminders are sent 8 MiB at a time.
- **A saved attempt is an outline in memory.** A new leader resumes the attempts that fit, and aborts the others, whose workflows then wait their turn.
- **Holds are charged**, since all homes may turn to one shard. Claims and deltas count by their number too, since small ones take several times their bytes once parsed.
- **Large requests stay in the store** until they are sent, and those in flight are charged.
- A start or a run that waits for a program which cannot be loaded no longer keeps its input after it was given up.

## Test

Nine new cases of `MemoryBudgetTest`, from `runsThatWaitForAShardThatIsDownGiveWay` on, and `HoldMemoryTest`. The last item has no test of its own.
The simulation now shrinks the budget, and checks at its end that no charge is left. `verification/reproductions/mixed_load.py` runs all loads together.

On three nodes with 1.6 GB of heap each, which shared three cores:

| The mixed load | Sales | Result |
| --- | --- | --- |
| Half the size, 6 shards | 7,725 | Passed in 3 minutes |
| One and a half times the size, 3 shards | 23,175 | Passed in 7 minutes |
| One replica, so the kill takes two shards down; with commits of 50,000 tuples | 15,490 | Passed in 5 minutes |
| Seven tenths of the size, 6 shards, with such commits | 10,843 | Passed in 4 minutes |
| 3,000 and 4,000 workflows that fetch 7 MB each | | No node exited in the 3 and 2 minutes that they were given, which were too few for them to end |

All but the fourth run were before the last changes to how stuck workflows take turns. A node there could open about 2,000 sockets to services, so the first 80 KiB of 10,000 answers at once, on each of several homes, were not tried.

The ordinary purchase is still accepted. At 3c7643f4, `bench sleepers --rate 500 --duration 20 --jvm-flag=-Xmx1600m` parked 50,000 purchases, and all of them finished.
It missed one target: an idle node used 0.104 cores, where 0.1 is allowed. That was measured over 20 s, and not the scenario's 30 minutes.

## Cost

While memory is short, a workflow may be replayed more often, and one that was stuck goes on up to 40 s after its shard has returned. A contender that gives way loses its place in the queue.
A retry or a handover reads its request from the store. No format or protocol changed.

## Review

A second reviewer found two faults in the first version, which are fixed and have tests. Large requests that hung at one service left another a single call at a time, so each service now has an equal part.
Stuck workflows that watches had woken never gave way, so healthy ones starved; their watches are now sent again. Deferred commits had the same fault.
Large after-commit requests kept their bytes through retries and three failovers.
A second attack found that watches then took all the room that stuck workflows gave up, and starved those that timers woke. Each kind now has a part. The charge on holds was only read.
