# A late replica counted on two machines, and a commit was lost

## How it showed

By reading [the rule for a node that missed a split](../missed-splits.md), before its release, and then with real replicas in virtual time. Five nodes hold five replicas.

1. A resharding begins while n5 is dead. n4 creates its blank replica, and its machine gets that replica's mark.
2. n4 moves to a second machine with a copy of its disk, and dies there. The members are chosen again, and the shard begins without n4 and n5.
3. n4 returns on the second machine and creates its replica late. It acknowledges puts with n1 and n2.
4. Those three stop. n3, n5 and the *first* machine of n4 elect a leader, and the puts are gone.

That is one bad disk of five.

## Cause

The late replica took over the mark of the void replica that it found on the disk. But that mark was the first machine's. So a late replica was proven there too, under the same
incarnation, and no fence told the two apart. The first machine could create one itself, since its folder had the chosen name, or be given an old copy of the second's.

## Fix

A mark says something only about its own machine, so none may be on two. A late replica now always bears the mark that names the chosen boot, and only that boot sets it:
if it has no mark for the group, or still that of the void replica. Any other machine is unproven or lost, and gets a higher incarnation when it is admitted.

Taking the mark over only in the chosen boot would not have been enough. The second machine's heads would still name the first one's mark, which is the case of the old copy.

## Test

`MissedSplitTest.norDoesTheMachineThatItHasMovedFrom`. Both of its cases lose a put without the fix.

A random search moved the absentees of a split among machines, with blank, current and old disks and reboots, and then left them alone with a replica that lagged. It had three or five replicas.
Its first form passed 200 seeds without the fix, since it seldom left the other absentee's disk alone. Weighted for that, it failed 3 of 120 without the fix, and none of 600 with it.

## Cost

None.
