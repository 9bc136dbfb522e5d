# 45. Reading statuses ends a node, if inputs are large

## How it shows

2,500 workflows with an input of 500 KB sleep on a heap of 1 GB. One client asks for their statuses, and the leader exits after about 2,000. Timers that fall due together do the same.

## Cause

`WorkflowState` reads all large fields at every load, and `WorkflowTable` bounds its cache only by count and by saves.

## Open

Not fixed, and no fix has been tried.

## Test

`KnownBugsIT.aNodeOutlivesReadsOfLargeStatuses`, which is expected to fail. It runs [large_inputs_wake.py](../../verification/reproductions/large_inputs_wake.py) on real nodes, and is reported as skipped if the bug does not show. Its heap is smaller than a real one, to save time. It reads statuses, and does not try the timers.

## Suggested fix

Bound that cache in bytes, and read large fields only when they are needed. Bugs 41, 42 and 45 to 50 are one class, and one budget in bytes for each node would serve them all.
