# 150. A resharding does not give its disk space back

**Open.** No fix has been tried.

## How it showed

The independent check took three nodes with 120 MB of tuples from 2 shards to 8. One node's states grew from 357 MB to 1,141 MB, and took 983 MB two minutes later. The guide
says twice the space, and only until the sweep. A node that had died during that resharding, and returned on a disk that was 70% full, filled it as it replayed the splits. It stopped
as it does on any full disk, and started again only once room had been made. Nothing was lost.

## Cause

This is from reading the code. A split copies the whole shard, and each half then deletes the other's keys. RocksDB frees deleted values only when later writes make it compact, and it rewrites only
the oldest quarter of its files of large values each time. So on a quiet cluster each doubling of the shards adds the size of the data once more. And a split
comes through the log, so unlike a copy it does not stop short of filling a disk.

## What a fix needs

1. Every replica compacts its state in full once its sweep has ended. Followers take their leader's saves, and so do not see that moment today. The compaction needs room of its own, and must not run on a damaged state.
2. A shard's next split waits for that, or the peak stays as it is.
3. A split waits while one of its replicas has no room for it.

## Test

`ReshardingSpaceIT` is expected to fail. There, 59 MB of state became 282 MB, from one shard to eight.
