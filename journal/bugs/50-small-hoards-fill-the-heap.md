# 50. Sleeping workflows that keep under 1 MiB each fill the heap

## How it showed

The outside review found it.

Workflows that each keep 900 KB while they sleep start at 200 a second. After some 6,000 the leader ran out of a heap of 3 GB.

## Cause

When the heap is low, `Worker` drops only idle runs of over 1 MiB. It keeps 10,000 others for each lane, for 30 s.

## Fix

An idle execution is charged to the node's `MemoryBudget`, with all that it was given and has allocated. When a quarter of the heap is charged, each worker drops its oldest. They are only a cache.

Executions that are not idle [were charged later](memory-beyond-the-budget.md).

## Test

`MemoryBudgetTest.sleepersThatEachKeepALittleAreEvictedWhenTheyKeepMuchInSum`.

## Cost

Garbage is charged too, so on a small heap workflows are replayed sooner than their live size would need. No format or protocol changed.

## Review

A second reviewer ran the simulation, with its faults, 178 times with a budget for a heap of 4 KiB to 512 KiB. No run failed, and no account fell below zero. Charges left over at the end were not checked.
The share of idle runs was spent in some runs.
