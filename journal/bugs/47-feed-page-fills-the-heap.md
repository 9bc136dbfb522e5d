# 47. One page of the change feed ends a node

## How it shows

64 shards each get one commit of 100,000 tuples. One `GET /v1/changes` then ends a node whose heap is 1,600 MB. The read role is enough.

## Cause

Each shard sends at least one whole commit, whatever its share (`ChangeScan`). `ChangeMerge` keeps all answers of a round, and its budget leaves out its own bytes.

## Open

Not fixed, and no fix has been tried.

## Test

`KnownBugsIT.aPageOfTheFeedFitsTheHeap`, which is expected to fail. It runs [feed_after_import.py](../../verification/reproductions/feed_after_import.py) on real nodes, and is reported as skipped if the bug does not show. Its heap is smaller than a real one, to save time.

## Suggested fix

Let a shard whose next commit exceeds its share answer with only that commit's position, and then fetch the lowest commit alone. Bugs 41, 42 and 45 to 50 are one class, and one budget in bytes for each node would serve them all.
