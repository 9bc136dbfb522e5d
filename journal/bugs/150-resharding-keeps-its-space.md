# 150. A resharding does not give its disk space back

**Fixed,** in two steps.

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

## The second step: changes, finished workflows and room

**The sweep now covers every table that grows.** It rewrites each segment of changes without the other half's deltas, and each batch of finished workflows without the other half's ids and histories.
A command names only the segments and batches, since all replicas derive the same bytes from them. The sweep ends at those that existed when its leader began, so a busy shard cannot outrun it.
A shard's next split waits for its sweep, or each copy would bring along what is about to be deleted.

| State of one node in `SplitRoomTest`, 1 to 8 shards | Before | After, without this | With it |
| --- | --- | --- | --- |
| 20 tuples of 20 KB | 1.21 MB | 4.02 MB | under 1.33 MB |
| 300 finished workflows | 0.24 MB | 1.77 MB | under 0.27 MB |

Filtering while copying would spare the new shard's half of this work. But the old shard needs the sweep anyway, and the copy would have to know what keys mean.
Closing the open segment at the split's entry looked natural, and was dropped: it would change what an entry of an older log does. The sweep takes that segment if it has been closed by then.

**A split asks for room.** While a new shard has no keys, each of its replicas tells its leader how large its disk lets the state become (`Filling`). The copy's first step says how large the parent is,
and is refused unless every voter that is up has room for that and a quarter. Any later step is refused if a disk has run out. The parent tries again every 3 s.

| Option | Verdict |
| --- | --- |
| A full replica just stops taking entries | The others would go on without it, so the shard would get keys with one replica short, and leave a useless part of a copy on a tight disk. |
| The control group refuses the resharding | It knows no sizes, and they change during the hours of a resharding. |
| Every follower refuses entries on a tight disk | It would also refuse the sweep that frees the room, and stall groups that run today. |
| **The new shard's leader asks its voters** | Chosen. |

A node that was down is not asked. When it returns, the copy comes to it as entries that the others have committed. It takes those only while it has room, reports that it has none as for any copy, and keeps running.

`SplitRoomTest` has both, and seven of its eight cases fail without them. `ReshardingSpaceIT.theSpaceThatASplitTakesIsGivenBack` now passes on a real node.

## What is left

- A disk needs room for the state once more, and a quarter, to compact it. Without that it keeps the deleted values until it has some, and the next split waits for room too.
- A split that waits for room is seen only in the log. Its new shard is not moved to another node.
- A shard whose sweep had ended under an earlier release keeps the other half's changes and histories until their retentions end, or until it splits again.
- `fermata status` counts the outcomes that a batch keeps at their average size, and the journals of large workflows that were given away until they would have been purged.

## Review of the second step

A second reviewer raised one shard to 4, 6 or 8 under load in 24 seeds, with 112 kills, most just after a split, and with journals being purged in half of them. A reader of the change feed got each of 5,051 commits once and whole,
and outcomes and journals stayed as they were. On three real nodes, a shard of 1.3 GB ended as halves of 629 and 626 MB.

A split that waits for room says so only in a log, and its shard is not placed on other nodes that have room. No backup can begin meanwhile.
