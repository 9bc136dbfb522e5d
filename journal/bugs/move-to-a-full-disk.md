# A move to a node without room never ended

## How it showed

CI found it: `ChaosIT` (seed 74151386280888, three replicas) gave up waiting for the cluster to recover, at the full disk that followed a resharding.
Its output said no more, and a replay of the seed passed. `fermata chaos --nodes 6 --shards 4 --rate 200`, with a resharding among many full disks, showed a stall at the same step:
for 140 s a shard listed four replicas, one of which "needs a copy of the state, and its disk has no room for one". It ended only because the load then filled that disk.
That CI met this very stall is inferred, since its nodes' logs are gone.

## Cause

After a resharding, the planner goes on evening the load. It moved a replica to the node that had just been put on a small disk. The node rightly stopped the copy short of
filling its disk, and tried again every 10 s. But the planner knew nothing of room, and gave a move up only if its target was lost.

So a lost node's replica could also stay unbuilt for ever, though other nodes had room. And four such moves took all the slots, after which nothing was rebuilt at all.

## Fix

From format 8 on, a node's heartbeat names the groups that it has no room for. The planner then calls the move off if the old replica can stay, and otherwise sends the replica
to a node with room. It does the same for a voter that needs a copy and has no room for it. Such a node is chosen only as the last resort, until it restarts or ten minutes have passed since it last
lacked room. A move with no other place to go keeps trying, but takes no slot.

A fault test that gives up waiting now prints whether each node runs and is ready, its free space, its last warnings, and where the groups are. No limit has changed.

## Test

`NoRoomTest`. Six of its seven cases fail without the planner's change. The seventh shows that a drain with no other place still goes on once there is room.

## Cost

One more field in the heartbeat and the view, under format 8. After room has been made, a node may wait ten minutes for its share of the replicas. A replica that goes elsewhere may
share a zone with another until then.

## A sound disk was refused

A tester of this fix slowed the syncs of a lone voter whose move was being called off, and rebooted it. It had reported the move's end before it had saved the view that called it off, so [its disk looked old](05-old-disk-of-a-lone-voter.md).
A lone voter now reports only once that view is saved. `GroupReconcilerTest.aLoneVoterReportsAMoveOnlyOnceItsNodeHasSavedTheViewThatBeganIt` failed before.
