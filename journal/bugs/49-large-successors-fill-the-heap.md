# 49. Large successors pile up on the heap

## How it showed

The outside review found it.

1,500 workflows wake, and each starts four successors of 1 MB. The leader ran out of a heap of 3 GB. The same bytes as puts did no harm.

## Cause

By reading: `Run` counts only a commit's parts as large, and not its ending. A child's start is not queued as large, and its wake waits with its input in an unbounded queue.

## Fix

An ending with large successors waits its turn among the large requests, without its execution. The successors then wait in the store until there is memory to run them, and their parents leave the cache (see [bug 45](45-large-inputs-fill-the-cache.md)). The starts in flight are bounded by the heap, and the scan for parents by bytes.

## Test

`MemoryBudgetTest.endingsWithLargeSuccessorsTakeTurns`.

## Cost

Such a workflow is replayed once more if others wait before it. No format or protocol changed.

## Review

A second reviewer ran the simulation, with its faults, 178 times with a budget for a heap of 4 KiB to 512 KiB. No run failed, and no account fell below zero. Charges left over at the end were not checked.
The share of attempts was spent in some runs, but no large successors were tried.

A third reviewer had 400 workflows start four successors of 1 MB each, on heaps of 1 GB, and killed the leader three times meanwhile. No node ran out of memory.
