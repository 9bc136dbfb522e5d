# 150. A resharding does not give its disk space back

**Fixed in part.** What a sweep deletes is now freed. The rest is [open](#what-is-left).

## How it showed

The independent check took three nodes with 120 MB of tuples from 2 shards to 8. One node's states grew from 357 MB to 1,141 MB, and took 983 MB two minutes later. The guide
says twice the space, and only until the sweep. A node that had died during that resharding, and returned on a disk that was 70% full, filled it as it replayed the splits. It stopped
as it does on any full disk, and started again only once room had been made. Nothing was lost.

## Cause

There are three.

1. A split copies the whole shard, and each half then deletes the other's keys. RocksDB frees deleted values only when later writes make it compact, and it rewrites only
   the oldest quarter of its files of large values each time.
2. The sweep leaves the change feed's segments and the finished workflows alone, so each half has those of both.
3. A split comes through the log, so unlike a copy it does not stop short of filling a disk.

## Fix

This mends the first cause. Once a second, a node's `Compactor` reads from each stored state whether its last sweep has ended. So it works on followers too, which never apply a sweep.
It then compacts that state in full, with all its files of large values, and leaves an empty file `compacted-N` in the state's folder. Nothing new is logged or sent.

- It compacts one state at a time, on a thread of its own. It begins only while no other compaction runs on the node, and the state has no open snapshot.
- It reserves room as a copy does, and is canceled if the disk comes within its slack of being full. RocksDB would keep the unfinished files for hours, so it is told to delete them.
- Closing a state ends its compaction. A state that is known to be damaged is left alone. Damage that the compaction meets is repaired as after any other compaction.

| States of one node | Before the resharding | After it, without the fix | With the fix |
| --- | --- | --- | --- |
| The independent check's scene, 2 to 8 shards | 355 MB | 983 MB after two minutes | 693 MB after 10 s |
| `ReshardingSpaceIT`, 1 to 8 shards | 60 MB | 282 MB | 201 MB |

## Test

`ReshardingSpaceIT.everyReplicaFreesTheTuplesThatASplitGaveAway` failed without the fix. `CompactorTest` covers restarts, tight disks, snapshots, damage and closing.

## Cost

Each replica reads and writes its state once more after each split. So does a replica that is later copied from a shard that was once split, and each such replica after the upgrade.
On a tight disk a copy may wait for a compaction. Damage that no read had met is found sooner, and the replica then loses its unflushed writes and replays them.

## What is left

- **Both halves keep the earlier changes and finished workflows**, until their retentions end. Even then, only later writes free that space. In the table above, the changes are nearly all of the growth that remains.
  `ReshardingSpaceIT.theSpaceThatASplitTakesIsGivenBack` is expected to fail. The sweep could rewrite each segment without the other half's deltas. That was not tried: it needs a new command in the log,
  changes what snapshots and the feed are read from, and adds writes that the shard's next split must copy.
- **A split does not ask for room.** The scene in which a node returns on a disk that is 70% full still fails in the same way. `KnownSplitRoomTest` is expected to fail. No fix has been tried.
  A shard's next split does not wait for its compaction either, and a disk without room for a compaction keeps the deleted values until it has some.
