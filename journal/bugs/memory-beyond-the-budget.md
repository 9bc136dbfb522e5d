# Runs, attempts and requests that the budget of memory did not count

These were left by the fixes of bugs [42](42-backlog-of-an-outage.md), [50](50-small-hoards-fill-the-heap.md) and [64](64-handover-too-large.md),
or were found by [listing every collection](../../docs/memory.md).

## How it showed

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

Eight new cases of `MemoryBudgetTest`, from `runsThatWaitForAShardThatIsDownGiveWay` on, and `HoldMemoryTest`. The last item has no test of its own.
The simulation now shrinks the budget, and checks at its end that no charge is left. `verification/reproductions/mixed_load.py` runs all loads together.

## Cost

While memory is short, a workflow may be replayed more often, and one that was stuck goes on up to 40 s after its shard has returned. A contender that gives way loses its place in the queue.
A retry or a handover reads its request from the store. No format or protocol changed.

## Review

A second reviewer found two faults in the first version, which are fixed and have tests. Large requests that hung at one service left another a single call at a time, so each service now has an equal part.
Stuck workflows that watches had woken never gave way, so healthy ones starved; their watches are now sent again. Deferred commits had the same fault.
Large after-commit requests kept their bytes through retries and three failovers. The charge on holds came after that review.
