# 5. The old disk of a lone voter served stale reads, and acknowledged puts that were then deleted

## How it showed

A cluster with one replica a shard moved from n1 to other nodes. n1 then rebooted on a copy of its disk from before, while the others were frozen.
It answered reads from the copy, and acknowledged puts. When it heard of the move, it deleted them.

## Cause

An unproven replica may lead if every voter votes for it. By the old disk, n1 was every voter.

## Fix

An unproven lone voter does not elect itself until `LoneVoterCheck` has released it:

- A shard needs the current view from the control group. The control group needs an answer from every node in its seeds and its view, and the newest view that any of them has.
- If that view lists other replicas of the group, each must say how far the log is committed. A disk that ends before that counts as lost.
- The disk also counts as lost if the view shows a finished move to this node that the disk did not expect, or, for the control group, a version that its log never made.

A replica that is told to leave while its disk names no other voter sets its state and its log aside. [Bug 6](06-only-copy-deleted.md) lists all deletions.

What is left cannot be told from a sound reboot: an old disk of a group that is still on that node alone, with no change of the view to show for it, and an old disk that knows no node that has heard of the move,
such as one from a cluster of one with no seeds. In the second case its commits are set aside when it learns of the move.
A crash in the tenth of a second between saving a view and judging the disk by it loses the evidence of a finished move.

## Test

`LoneVoterTest`, whose cases with an old disk failed before the fix. The others show that sound disks reboot unattended, also in the middle of moves. `OnlyCopyTest` covers the setting aside.

## Cost

Availability, with one replica a shard only: if the control group has one voter and its node reboots, the cluster waits until every node that it knows of is up, or an operator trusts the disk.
That includes a seed that is gone for good, unless the view has it as drained or without storage. A shard waits for the control group, without which it could commit nothing anyway. If it was moving, it also waits for the move's target, which may have taken over: if that is gone for good, an operator must trust the disk. No format or message changes.

## Review

A second reviewer found two old disks that still led although the cluster could tell: after a shard had moved away and back, and when another node held a newer view than the control group's log.
Both are fixed, and tested. The same review found the wait for a move's dead target, which is kept for safety. Power cuts of both nodes within a move held.

The simulation then found that a cluster waited for ever for a node that had been drained and stopped for good (seeds 635 and 1116), or for a worker that was gone or behind a broken link (1212, 1456 and 1546).
No group moves to such nodes, so they are now waited for only a while. An old disk can therefore still lead if only such nodes, by its own view, have heard of the move, and they all stay silent.

A further reviewer ran that case. n2 is drained, and n1's disk is copied. The drain is undone, and all groups move to n2. n1 reboots on the copy while n2 is cut off.
Within 10 s, both nodes lead every group. They still did ten minutes after the link was back: n1 never took n2's newer view. With the check as it was before the wait was limited, n1 led nothing, and then learned of the move.
This is open. Not tried: to go on asking the nodes that were presumed gone, which could end the split, though not prevent it.

Seed 2176 still fails. The lone voter asks for views by gossip, which is never relayed, so a broken link to a node with storage keeps it waiting until the link heals or an operator trusts the disk.
`LoneVoterTest.aSoundDiskLeadsThoughOneOfItsLinksIsBroken` is expected to fail. Relaying that one question should cure it, and has not been tried.
