# A node that missed a split is no lost disk

## The problem

`ChaosIT` needs a resharding to end though a node is dead, so a new shard [may begin without a lost minority](bugs/resharding-waits-for-a-dead-node.md).
Such a node returned with no replica of that shard, which could not be told from a replica that it had lost. That was written down as a cost, but it broke the first promise.
On five real nodes, a resharding ended without two, a third disk was lost, and the two returned. 11 of 20 acknowledged keys stayed unreadable, even once a blank node had the third's id:
three of five replicas counted as lost.

## The options

| Option | Verdict |
| --- | --- |
| Give a new shard keys only when all its voters are proven | That was the first design. A dead node stops the resharding, and backups with it. |
| Begin with the nodes that are there, and add the others later | The shard has three voters until then, so two losses stop it, though they are a minority of five. |
| Let the survivors testify that the absentee was never admitted, since its fence would be on a majority | Rejected on paper. It even survives a wiped absentee, but the absentee's vote could then be forgotten, and elections and admissions would each need a new rule. |
| **Let the absentee create its blank replica late** | Chosen. Raft's guard is unchanged: the node is exactly like one that created its replica and died at once. |

## The rule

A blank replica is true if nobody under that node's id has acknowledged anything for the group. Two facts show that.

1. **It is the one machine that was chosen.** A heartbeat says which boot and which data folder a node runs on, each named after the first process there. The view keeps both
   for every initial member that has not reported its replica (`absentees`). Any other machine is admitted like an empty disk, under a higher incarnation, which fences the chosen one.
2. **That boot has no mark for the group.** Marks last until a reboot, and each acknowledgement follows one.

| The node returns | Its blank replica is |
| --- | --- |
| In the same boot, with no mark for the group, on any disk | Proven |
| In the same boot, with a later mark | Lost |
| After a reboot, with the same data folder or a copy of it | Unproven, like all its other replicas |
| With another boot and another folder | Lost |

The first draft named only the boot. Two absentees that had rebooted then still counted as lost, and with one more lost disk the shard waited for an operator, where an older shard goes on.
It also forgot a node that had created a replica for members that were then chosen again. That replica's mark made it look lost. The second draft let the late replica take that mark over, which
[lost a commit](bugs/late-replica-on-two-machines.md) if the disk had moved to another machine. Now the chosen boot replaces that mark with its own.

## Test

`MissedSplitTest`. Five of its first eight cases fail without the fix. Two of the others fail if any machine may create the replica. `SplitTest` and `ChaosIT` are unchanged.

## What is left

- A group of three drops the absentee before it gets keys, as its parent has. It then needs both others, which is an assumption of the promises for every shard.
- A node that misses the founding itself still counts as a lost disk until it has caught up. A founding needs every node to answer a moment before, and the cluster has no data yet.
- A machine that ran an earlier cluster in the same folder, and has not rebooted since, may have that cluster's mark for the group. It then counts as lost, which is safe.
- A resharding that an earlier release began names no machines, so its absentees count as before.
