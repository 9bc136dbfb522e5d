# 41. Waiting workflows keep whole tuples on the heap

## How it showed

The outside review found it.

Each workflow takes a document of 400 KB, and waits for an approval. With some 2,300 waiting on a heap of 1 GB, and no client, all three nodes ran out of memory in turn.

## Cause

After 3 s `Watches` watches all of a workflow's claims. A claim holds its whole tuple, and `Watchers` limits only their number. Each new leader is sent them all.

## Fix

Watches are charged in bytes to the node's `MemoryBudget`, and may have a quarter of the heap. Claims over 1 KiB may have only half of that, so the small claim for which a workflow waits is still watched. What does not fit is polled: its home sends it again with each lease. The home counts its unsent watches in bytes too, and does not keep large claims for 3 s. A first version of the fix still ran out of memory, since idle runs were not charged for the tuples that they had found. Now they are ([bug 50](50-small-hoards-fill-the-heap.md)).

Watching a large tuple by its digest would save that polling. It was not done.

## Test

`MemoryBudgetTest.largeClaimsAreWatchedOnlyWhileTheyFitAndTheirWorkflowsStillWake`.

## Cost

While the share is spent, a claim that did not fit is found false only after up to a minute, and its home sends all its watches for that shard again every 30 s. No format or protocol changed.

## Review

A second reviewer ran the simulation, with its faults, 178 times with a budget for a heap of 4 KiB to 512 KiB. No run failed, and no account fell below zero. Charges left over at the end were not checked.
The share of watches was spent in some runs.

## Later

The polling never looked at a claim with conditions while the share stayed spent. That is fixed, and most such waits now wake at once: see [large shards](../large-shards.md#waits-without-room).
