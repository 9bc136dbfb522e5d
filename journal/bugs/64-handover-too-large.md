# A handover that was larger than a packet hung its workflow

## How it showed

Rewinds left 42 requests of 1 MB open. After a restart, the response that gave them to a new sender was dropped again and again.

## Cause

A reclaim answered with all requests at once.

## Fix

A reclaim assigns requests only until they make 8 MiB. The other keyed calls wait in the queue, and claims from there have the same bound.

Left: the calls that rewinds have cut off still count towards no limit in bytes.

## Test

`ReclaimTest.aLargeHandoverGoesThroughTheQueueInBoundedParts`.

## Cost

Format 7. A large handover takes several log entries.

## Review

A second reviewer read the change and saw nothing, but ran no case against it.
