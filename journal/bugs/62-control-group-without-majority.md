# 62. Each shard keeps its majority, and nothing can be read

**What is left of it is a known bug again, and no assumption.** The argument below holds only while one group gives out all positions.

**Fixed by placement, but for the moment after a move, which [has no fix](#why-the-rest-has-no-fix)** and is an assumption in the promises. The reviewer's script no longer finds three such nodes, and so gives no verdict.
[control_group_survives.py](../../verification/reproductions/control_group_survives.py) has taken its place.

## How it showed

The outside review found it.

Three of seven nodes were lost, and each shard lost at most one replica. They were three of the control group's five, and no read or commit was answered.

## Cause

Every read and commit takes its position from a majority of the control group. Its voters were put on the lightest nodes, whatever shards those had.

## Fix

Its voters are now placed so that each majority of them includes a majority of some shard (`ControlPlacement`). While every shard keeps its majority, so does the control group.

- With five replicas, they are the nodes of one shard.
- With three, they are the nodes of one shard and two of another. Any three of those five include two of one shard.
- If no other shard has two further nodes, as with a single shard, the control group has three voters.

A placement that has this property already is left alone, as most are in a small cluster with many shards. When a shard is rebuilt or drained, the control group follows it.
A shard is not moved away from it for the sake of load, since the two might chase each other.

At first the control group moved as soon as the shard's move was ordered, so the property lapsed for the whole copy, which may take hours. Now, while shards are copied and its own voters are up,
it is placed by where the shards are, and not by where they will be (`RebalancePlanner.controlGroupInStep`). A lost voter is still replaced at once.

| Other options | Why they lost |
| --- | --- |
| Read without a position from the counter | A read must be ordered after every commit that was acknowledged anywhere. It would have to ask all shards, in a second protocol, and nothing could commit. |
| A shard keeps its old voter until the control group has moved | It would make the property hold only by weakening the shard. With the control group on n1, n2, n3 and the shard on n1, n2, n4, five pairs of losses stop the cluster. With the shard on all four nodes, all six do, including the pair in the test below. So it was not built. |
| More voters in a larger cluster | Some minority of each shard would still be their majority, and every position asks every voter. |

## What is left

The property can lapse from a shard's arrival until the control group has followed. That is a moment, unless a node that the control group would move to is down, or all that would do are draining.
It can also lapse while a lost node is replaced.
The planner restores it by itself. A second loss in that time can still stop the cluster, until one of the nodes is back
(`ShardStallsTest.aShardThatHasMovedCanBeReadBeforeTheControlGroupHasFollowed`, expected to fail). Two groups cannot change their voters in one step, so one of them is always first.

The control group is no harder to lose than before: three nodes of five still stop everything. But one shard has then lost its majority too.

## Test

`MinoritiesTest.theControlGroupSurvivesTheLossOfAMinorityOfEachShard`, and `PlacementTest.theControlGroupSurvivesWhateverEveryShardSurvives` for 144 clusters as they grow, lose a node and drain one.
`MinoritiesTest.soItDoesWhileAShardIsCopiedToANewNode` and `PlacementTest.itAlsoDoesWhileShardsAreCopied` failed while the control group moved ahead.
In 4,000 random walks of the planner, the author counted how often the property was missing during a copy with all nodes up: 1,416 times of 14,098 before, and 10 of 14,239 after. Every walk came to rest with it.

## Cost

In a cluster with more nodes than replicas, the control group no longer has idle nodes to itself. Its voters also lead shards, so positions may be slower at that size. That was not measured. A plan for 300 nodes and 1,024 shards takes about twice as long (147 ms against 75).
A cluster may move its control group once after the upgrade, and once more after some rebuilds.
It may move several times while shards are copied, and have three voters in place of five meanwhile. The drain of one of its voters may wait for the copies of shards that the node does not hold.

## Review

A second reviewer ran 3,000 random walks of the planner, with uneven zones, weights, losses and drains. It always came to rest with the property restored. The length of the lapse and the cost of a plan are that reviewer's findings.

## Why the rest has no fix

Say the shard has moved from n1, n2, n3 to n1, n2, n4, and the control group has not. In one history n2 and n3 are dead. In another they are cut off, and as the control group's
majority they hand out positions and change the view. n1 and n4 see the same in both, so they must not give a position. If the control group moves first, swap n3 and n4.
If either group needs both majorities meanwhile, the same two losses stop that group instead. So it is now an assumption for progress, and its test is marked so.
