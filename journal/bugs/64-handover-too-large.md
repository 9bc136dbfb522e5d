# A handover that was larger than a packet hung its workflow

## How it showed

The outside review found it.

Rewinds left 42 requests of 1 MB open. After a restart, the response that gave them to a new sender was dropped again and again.

## Cause

A reclaim answered with all requests at once.

## Fix

A reclaim assigns requests only until they make 8 MiB. The other keyed calls wait in the queue, and claims from there have the same bound.

The calls that rewinds have cut off count towards no limit in bytes, so their large requests [stay in the store](memory-beyond-the-budget.md).

## Test

`ReclaimTest.aLargeHandoverGoesThroughTheQueueInBoundedParts`.

## Cost

Format 7. A large handover takes several log entries.

## Review

A second reviewer read the change and saw nothing, but ran no case against it.

A third reviewer rewound one such workflow again and again, on real nodes with heaps of 1 GB, while its service answered 503. After 136 rewinds, two nodes had run out of memory.
With large requests left in the store, the same run made 150 rewinds, with over 1 GB of requests open, and no node exited.

The first reproduction, with a service that hangs, passes on heaps of 8 GB. On 1 GB it no longer gets as far as a large handover, since the budget of memory holds back the later requests.
