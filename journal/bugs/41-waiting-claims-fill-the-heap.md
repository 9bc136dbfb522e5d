# 41. Waiting workflows keep whole tuples on the heap

## How it shows

Each workflow takes a document of 400 KB, and waits for an approval. With some 2,300 waiting on a heap of 1 GB, and no client, all three nodes ran out of memory in turn.

## Cause

After 3 s `Watches` watches all of a workflow's claims. A claim holds its whole tuple, and `Watchers` limits only their number. Each new leader is sent them all.

## Open

Not fixed, and no fix has been tried.

## Test

`KnownBugsIT.waitingWorkflowsFitTheHeap`, which is expected to fail. It runs [waiting_claims.py](../../verification/reproductions/waiting_claims.py) on real nodes, and is reported as skipped if the bug does not show. Its heap is smaller than a real one, to save time.

## Suggested fix

Bound watches in bytes, falling back to polling, and watch a large tuple by its digest. Bugs 41, 42 and 45 to 50 are one class, and one budget in bytes for each node would serve them all.
