# 66. Damage on each of three replicas stopped a shard for good

**What is left of it is a known bug again, and no assumption.** The history of its test could be repaired.

**Fixed while the replicas are in step. The rest is [a stated limit with a clear refusal](#closed-as-a-limit):** a read of the damaged part gets no answer, and the status says to restore a backup.
It takes damage on every replica, where the promises assume a minority.

## How it showed

The outside review found it.

A different tuple was damaged on each replica. Once all three had been read, nothing on the shard could be read or committed.

## Cause

A repair copied everything from one peer, failed at that peer's damage, and began again. And a replica whose read had failed stood still, so the three states ended at three different indexes.

## Fix

- A source sends what it can read up to its damage, and keeps its frozen state (`CopySender`).
- A repair has the other voters, and its own node, freeze their states at the same moment. It asks them for any chunk that does not come, and takes it only from a state at the same index (`CopyReceiver`).
- A replica whose read has failed goes on from its last save, as after a restart. It keeps up by its leader's diffs, which need no reads, and leads only if nobody else has for some seconds.
- A state that is being repaired is no longer compacted, since a compaction that meets damage makes all later writes fail. No write follows one that was lost.
- If a compaction has met it all the same, the database is closed and opened without compactions (`Disk.restoreWrites`). That takes it back to its last flush, as a crash would, and the replica goes on from there with its log.
  It is done once for a database, and only after the replica has given up its state, so it cannot hide a lost write. If the database does not open again, its files stay as they are.

What is left: each key must be readable in some state at one common index. That fails if two replicas can no longer follow the log while the third is damaged too. They lack a diff, and must read
the damaged part to apply an entry: the diff was lost, or it was for a save that the reopening undid. The sound value is then only in an older state, and nothing says whether it has changed since.
Replaying the log over values from a newer state was ruled out: the replay could read a value from its own future, and then fail to write the very key that would show this.
A cure needs the keys that each save wrote to be kept, or a checksum of each range in the state.

## Test

`DamageEverywhereTest`, and `DamagedFilesTest.aDamagedStateTakesWritesWhileItWaitsForItsRepair`. Both failed before the fix. `ReproductionsIT` runs [damage_on_each_replica.py](../../verification/reproductions/damage_on_each_replica.py) on real nodes.
`ShardStallsTest.aShardOutlivesDamageOnEachReplicaThoughTwoNoLongerTakeWrites`, `DamageEverywhereTest.soTheyAreIfCompactionsMeetTheDamageUnderLoad` and, with a real compaction,
`DamagedFilesTest.aStateTakesWritesAgainAfterACompactionHasMetItsDamage` failed without the reopening.
What that left is [mostly fixed too](#lost-diffs-are-sent-again).

## Cost

A repair freezes three states in place of one, and gets two needless chunks every five seconds. Each damaged place in a source costs it 0.4 s. No message or format changes: an older source just stops at its damage.
While a database is reopened, a lane that reads it waits, and so may the node's other writes of state. That was not measured.

## Review

A second reviewer ran 480 random histories with up to three damaged keys on every replica, load that reads them, crashes and broken links. None gave a wrong value or lost a write. Two were never repaired,
both with a machine that shares no diffs, which is probably what is left above. On real nodes, taking each damaged tuple under load also held.

## An argument that the rest has no fix, which does not hold

The first follower stopped at an entry that reads x, which it has lost. The others have applied that entry, so x's old value is on no disk. What the entry wrote depends on that value.
Two histories that differ only in it can leave the same readable bytes everywhere, and different values in the others' damaged places. No repair can be right in both.
Keeping the keys of each save would decide many such cases, at a cost to every save, until that list is damaged too.

That shows only that *some* such histories cannot be repaired. The test's own can: no entry touches the tuple that rots on the leader, both followers can read it, and the leader can read all else.
Nor is it a clear refusal. The status names all three replicas as damaged, which the test demands, but the repair is tried for ever and nothing says that it cannot end.

## Closed as a limit

It is not fixed. Damage on every replica is more than the minority of bad disks that the promises assume, and some such histories have no right repair. So it is now a stated assumption, and a replica that has tried
all its sources in vain says so in the status, with what to do (`ShardStallsTest.replicasThatCannotRepairEachOtherSayToRestoreABackup`). It still keeps trying, since a source may only be down.
`meanwhileTheyGiveNoWrongAnswer` reads the damaged part through every node. No read is answered, and the advice stays in the status afterwards.

## Lost diffs are sent again

One replica that is stuck does no harm, since the other two are still in step. So it is enough to keep diffs from then on. A damaged replica now asks its peers for those that follow its state,
and a leader that has been asked keeps up to 8 MiB of them (`KeptDiffs`). A sound group keeps none, so this costs it nothing. There is one new message, in format 10.

`aShardOutlivesDamageOnEachReplicaThoughTwoMissTheirDiffs` now passes. The shard still needs a backup if the second replica's diff is gone too: it was made before the first asked, or its leader has restarted.
`andThoughTheLeaderThatKeptThoseDiffsRestarts` shows that, and is expected to fail.
