# 49. Large successors pile up on the heap

## How it shows

1,500 workflows wake, and each starts four successors of 1 MB. The leader ran out of a heap of 3 GB. The same bytes as puts did no harm.

## Cause

By reading: `Run` counts only a commit's parts as large, and not its ending. A child's start is not queued as large, and its wake waits with its input in an unbounded queue.

## Open

Not fixed, and no fix has been tried.

## Test

`KnownBugsIT.largeSuccessorsFitTheHeap`, which is expected to fail. It runs [large_successors.py](../../verification/reproductions/large_successors.py) on real nodes, and is reported as skipped if the bug does not show. Its heap is smaller than a real one, to save time.

## Suggested fix

Count the whole append, and queue large children as large. Bugs 41, 42 and 45 to 50 are one class, and one budget in bytes for each node would serve them all.
