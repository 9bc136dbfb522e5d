# `drain` returned while the node still had new shards

## How it showed

The outside review found it.

A node was drained during a resharding, and switched off once the command had returned. Shards were then split onto it, and 13 of 200
acknowledged puts were gone.

## Cause

The command counted replicas in `/v1/cluster`. That lists only the shards that serve, and comes from the view of whichever node is asked,
which may be old or empty. The command also did not notice that the drain had been cancelled.

## Fix

The command polls `GET /v1/admin/drains/{node}`. That confirms the view with the control group, counts the node's replicas in all groups, and
refuses a node that is not draining. A draining node is given no replica, and a replica leaves the view only after its group has
committed a membership without it. So a count of 0 is evidence, and stays true.

The other places that say that something may go:

| Place | Its evidence |
| --- | --- |
| The console's count of a node's replicas | It had the same gap. It now counts all groups. |
| `drain --no-wait`, and the answer to the `PUT` | They already counted all groups, in the control leader's view. |
| `backup` | It returns after the file and its folder are synced. |
| `restore`, after which the old cluster may go | Its last step now asks every shard whether it is loaded ([13](13-election-during-restore.md)), and a repeat is refused ([32](32-second-restore.md)). |

## Test

`DrainCommandTest`, whose three cases failed before. `SplitTest.aNodeThatIsDrainedMeanwhileIsNotNeededOnceItCountsNoReplicas` covers the nodes' side.

## Cost

A drain during a resharding waits for the splits onto that node. There is one more route, so the command needs a node of this build, and
each poll is in the audit log. `/v1/cluster` has one more number for each node.

## Review

A second reviewer tried 40 seeds of drains before and during a resharding, with one and three replicas and another node down, and then wiped the drained node. It held.
