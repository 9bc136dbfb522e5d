# A resharding waits for ever for one dead node

## How it showed

`ChaosIT` found it, with five replicas on five nodes and seed 9098115022026: "Gave up waiting for 7 shards to serve". Its fault `reshard` kills a node as a resharding begins, and starts it again only after the splits.
That stalled whenever no earlier fault had added a node, so with about one seed in four. Every shard had its majority, yet the resharding never ended, and no backup could begin meanwhile. The independent check then met it too.

## Cause

Two waits had no end unless a spare node could take the dead one's place.

1. A new shard ran only once each of its nodes had created a blank replica.
2. Its leader took the first step of the copy only once it had heard that each voter was proven. A group of three drops a silent voter, but a group of five does not.

## Fix

Both now go on without nodes that are lost, which means down for `--rebuild-after`, if a majority is left and nothing replaces them (`Resharding.stopWaitingForLostMembers`, `NewShardLeader`).
Such a node stays a voter. If it returns without a replica, it is admitted like any empty disk. If it was only slow, it opens its replica after the blank one has reached its disk.

Beginning the group with fewer voters was rejected on paper: a group of four is stopped by two lost disks, as in bug 60.

## Test

`SplitTest.aMinorityThatDiesBeforeItCreatesItsReplicasStopsNoSplit` and the two tests after it. Six of their seven cases failed before the fix. `ChaosIT` is unchanged, and its seed passes now.

## Cost

A node that missed the creation has no proof of its disk for that shard. So if it returns just when the shard has lost its majority without it, it cannot make up that majority, as it could for an older shard of five.
The shard then waits for one of the others. The first wait ends only once format 8 is on. Nothing new is stored or sent.

That cost broke a promise, and [is gone](../missed-splits.md).

## Review

A tester of this fix cut the power of a second node of three, 32 s after the first had died. The new shards already had their keys, but had not yet dropped the dead voter, so they stopped.
A group of three now waits for that drop again (`SplitTest.aShardThatBeganWithoutANodeSurvivesAPowerCutOfAnother`). So there the resharding goes on after about 40 s.
