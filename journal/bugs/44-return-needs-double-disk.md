# 44. A node whose disk was 70% full could not return after a long absence

**Fixed.** `RoomTest` passes, and so does the reviewer's script on real nodes: four copies, and no exit. Where a copy cannot fit and the old state may not go, the status says that the disk has no room.

## How it showed

The outside review found it.

After 150 s away, the node began to copy all its shards, filled its disk and exited with 74. Each start swept the half copies and began them all again.

## Cause

Each copy is written beside the old state, up to eight ran on each lane, and nothing asked for room.

## Fix

- A copy reserves a quarter more than its old state's size (`RoomForCopies`, shared by all lanes). Copies that do not fit together take turns.
- If one does not fit even alone, the old state is deleted first, but only if the leader has trimmed past the end of this replica's log,
  and says that a majority of the voters is up and sound now, and holds all that was trimmed. The replica keeps its log and its vote. A state that cannot be read is never deleted for room.
- The size is only an estimate, so a copy is abandoned when the disk comes within its slack of being full: 32 MB and a twentieth of the states. It is tried again later, alone (`CopyAdmission`).
- The log that is kept for a follower is trimmed once it is larger than the spare room.
- A replica that has been told that it needs a copy says so until it has one, so its node is not ready. A learner below the log's floor is not promoted, unless it is [a dropped voter on a proven disk](61-dropped-voter-cannot-stand-in.md).

For a moment after its start, such a node could still say that it was ready, and so could any that had merely missed entries, once a leader had pinged it.
Now `Guard` notes when the replica has won an election, or has accepted an append that reaches its leader's commit index. It forgets that whenever it knows of no leader, and until then `WaitReason` says "catching up".
A first try at this was put aside for fear that a follower with nothing to catch up on would get only pings. That guess was wrong: a leader's heartbeats are empty appends, which carry its commit index.
`ReadinessTest` has both cases.

A large compaction needs more room than the slack, with or without a copy.

## Test

`RoomTest`, whose first three cases failed before the fix, and `RoomForCopiesTest`.

## Cost

On a tight disk a return takes longer, and a follower may need a copy after a shorter absence. A replica that crashes between deleting its state and finishing the copy counts as a lost disk.
Each chunk of a copy asks the file system for its free space. An append that demands a copy has one more field. An older leader never sets it, so nothing is deleted under one.
A shard that has only its leader and such a replica left waits until somebody makes room.

## Review

A second reviewer found that the first version trusted a majority that had *once* had the data. With one other replica wiped, the state was deleted while the leader had the only other copy,
so one more lost disk would have left nothing to vouch for. The leader's word is now needed. `RoomTest.anOldStateIsKeptWhileOnlyTheLeaderHasANewerOne` failed before that.
A crash between the deletion and the copy held. Nobody else has reviewed this repair. That word can be as old as a leader's timeout, and knows nothing of damage that no read has met.

The new field of `Append`, and `lost_view` in [gossip](init-over-data.md), are sent whatever the format. A second reviewer read both against `ed741bd2`. Their numbers were unused, that build looks for unknown fields only in
a shard's commands, and neither message is stored. A missing field means what that build always did. So a mixed cluster is safe.

A third reviewer ran 300 random series of crashes, power cuts and cuts around the deletion, in groups of three and five. Nothing was lost, but six groups stopped for good with every node up.
A rebooted follower did not count as holding the data until it was proven, and its proof waited for the replica without room. A follower now counts for what its present process has acknowledged, proven or not.
`RoomTest.aReplicaWhoseDiskIsMostlyFullReturnsThoughAnotherAwaitsItsProof` failed before that, and 600 such series now pass.

A fourth reviewer ran 500 series in which the returning replica might also have been dropped, and one disk was wiped or old. Nothing was lost. Seven groups waited for an operator.
In each, the replica without room had stopped between the deletion and the end of its copy, and another disk was wiped. That makes two lost disks, which is the cost above.
