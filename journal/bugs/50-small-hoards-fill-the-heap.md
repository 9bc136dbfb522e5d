# 50. Sleeping workflows that keep under 1 MiB each fill the heap

## How it shows

Workflows that each keep 900 KB while they sleep start at 200 a second. After some 6,000 the leader ran out of a heap of 3 GB.

## Cause

When the heap is low, `Worker` drops only idle runs of over 1 MiB. It keeps 10,000 others for each lane, for 30 s.

## Open

Not fixed, and no fix has been tried.

## Test

`KnownBugsIT.sleepingWorkflowsFitTheHeap`, which is expected to fail. It runs [small_hoards.py](../../verification/reproductions/small_hoards.py) on real nodes, and is reported as skipped if the bug does not show. Its heap is smaller than a real one, to save time.

## Suggested fix

Drop all idle runs when the heap is low. Bugs 41, 42 and 45 to 50 are one class, and one budget in bytes for each node would serve them all.
