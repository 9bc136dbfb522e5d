# 5. The old disk of a lone voter served stale reads, and acknowledged puts that were then deleted

**Fixed by refusing one replica on several nodes:** see [proving disks](../proving-disks.md), and `OldDisksTest`. The check that this page describes is deleted.

In a cluster with other nodes, a witness of each commit would let the shard refuse to serve.
That [was not built](../one-replica.md), and would not bring the commits back. A proof that it has no fix [was refuted](../limits/outside-witness.md#two-arguments-of-ours-that-were-wrong).

## How it showed

The first independent check found it.

A cluster with one replica a shard moved from n1 to other nodes. n1 then rebooted on a copy of its disk from before, while the others were frozen.
It answered reads from the copy, and acknowledged puts. When it heard of the move, it deleted them.

## Cause

An unproven replica may lead if every voter votes for it. By the old disk, n1 was every voter.

## Fix

An unproven lone voter does not elect itself until `LoneVoterCheck` has released it:

- A shard needs the current view from the control group. The control group needs an answer from every node in its seeds and its view, and the newest view that any of them has.
- Drained nodes and nodes without storage are asked like all others. From format 8 the question also goes out as `member_gossip`, which can be relayed around a broken link.
- If that view lists other replicas of the group, each must say how far the log is committed. A disk that ends before that counts as lost.
- The disk also counts as lost if the view shows a finished move to this node that the disk did not expect, or, for the control group, a version that its log never made.
- From format 8, the report that ends a move to a single voter says how far the shard's log is committed, and the view keeps that as `arrival_index`. A disk that ends before it counts as lost.
  Every move adds entries, so this finds each copy from before the shard last left, whatever view the node has saved since.
  A leader supplies the index if the move ended under an earlier format, and lowers it if an operator has trusted an old disk.

A replica that is told to leave while its disk names no other voter sets its state and its log aside. [Bug 6](06-only-copy-deleted.md) lists all deletions.

What is left cannot be told from a sound reboot by anything that the node can read or ask, as long as a commit involves no other node ([the two histories, and what a witness could do](../limits/README.md#an-old-disk-of-an-only-replica-5)): an old disk of a group that is still on that node alone, with no change of the view to show for it, and an old disk that knows no node that has heard of the move,
such as one from a cluster of one with no seeds. In the second case its commits are set aside when it learns of the move.
`AssumptionsTest.anOldDiskOfTheOnlyReplicaLosesNothing` shows the first, and is expected to fail.

Until format 8 is on, the view has no index to compare with, and two more cases remain. In both, a shard has moved away and back:

- A crash in the tenth of a second between saving a view and judging the disk by it loses the evidence of a finished move.
- A disk that was copied just before a move to it ended expects such an end, and takes the later move for that one.

The cure is to finish the upgrade; no fix within format 7 has been tried. `LoneVoterTest` shows the first case at format 7, and expects it to fail.

## Test

`LoneVoterTest`, whose cases with an old disk failed before the fix. The others show that sound disks reboot unattended, also in the middle of moves. `OnlyCopyTest` covers the setting aside.

## Cost

Availability, with one replica a shard only: if the control group has one voter and its node reboots, the cluster waits until every node that it knows of is up, or an operator trusts the disk.
That includes a seed that is gone for good, a dead node that was never drained, and a drained one for `--rebuild-after` after its stop. A shard waits for the control group, without which it could commit nothing anyway. If it was moving, it also waits for the move's target, which may have taken over: if that is gone for good, an operator must trust the disk. One new kind of packet, and one new field in the view and in the report of a move, in format 8. Before that format, or for a seed that is named otherwise than its node's address, a broken link still has to heal.

## Review

A second reviewer found two old disks that still led although the cluster could tell: after a shard had moved away and back, and when another node held a newer view than the control group's log.
Both are fixed, and tested. The same review found the wait for a move's dead target, which is kept for safety. Power cuts of both nodes within a move held.

The simulation then found that a cluster waited for ever for a node that had been drained and stopped for good (seeds 635 and 1116), or for a worker that was gone or behind a broken link (1212, 1456 and 1546).
For a while such nodes were therefore presumed gone after some seconds. A further reviewer showed that this lost data: n2 is drained, and n1's disk is copied. The drain is undone, and all groups move to n2.
n1 reboots on the copy while n2 is cut off, and both lead.

That presumption is removed. The disk, the seeds and the silence are the same in both cases, so the node must do the same in both, and only waiting is safe.
The other way was to forbid the control group ever to move to a node that was once drained. It lost, because the operator would then add a new node, and the old disk would pass over the drained one that could have told it so.
The broken links (also seed 2176) are cured by relaying the question. For machines that are gone, the simulation's operator now follows the runbook.

Another reviewer read this change and its argument, and found no hole. They ran nothing.

A last reviewer ran 1,500 random histories of three nodes: a disk was copied at any moment of a drain or its undoing, and came back among cut-off nodes, broken links, lost packets and power cuts.
No old disk led a group that was on another node. In 14 it led a shard that had moved away and back. Those are the two cases above, of which the second was new.

`arrival_index` was added for them. In the same 1,500 histories no old disk now leads. In 100 more, with power cuts during moves and just as they ended, no sound disk was refused. Two reviewers read this last change and found no hole, and one found its edit of `LoneVoterTest` as strict. Nobody but its author has run new cases against it.

## A disk from before a split

A tester of the core copied a node's folder, doubled the shards, replaced every tuple, and rebooted the node on the copy. It led its shard again, and showed the old tuples. Only moves had set `arrival_index`.

The report that ends a split now sets it too, for the shard that has split. After a resharding under an earlier format, each leader supplies it once format 8 is on.
A report that supplies or lowers the index names the one that it replaces, so a late one cannot undo a split's. `LoneVoterTest.norIfItsShardsHaveSplit` failed before the fix.

The author of that fix noted a gap. The new shard reports the split too, without an index. If the node died before its own report, and came back on an old disk, that disk led.
A lone voter now sends the index first, and activates the new shard only once the view has it. `norIfOnlyTheNewShardHasSaidThatTheSplitIsDone` failed before that.
It costs one more kind of request in format 8, and each split of such a shard takes one more commit of the control group, for which the new shard's keys wait.
The first fix costs two more fields in requests of format 8, and one more view for each shard after a first resharding, with one replica a shard only.
