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

A replica that is told to leave while its disk names no other voter sets its state and its log aside. [Bug 6](06-only-copy-deleted.md) lists all deletions.

What is left cannot be told from a sound reboot: an old disk of a group that is still on that node alone, and an old disk that knows no node that has heard of the move,
such as one from a cluster of one with no seeds. In the second case its commits are set aside when it learns of the move.

## Test

`LoneVoterTest`, of which four cases failed before the fix. The other two show that one node, or all, reboot unattended. `OnlyCopyTest` covers the setting aside.

## Cost

Availability, with one replica a shard only: after a reboot of the control group's node, the cluster waits until every node that it knows of is up, or an operator trusts the disk.
That includes a seed that is gone for good. A shard waits for the control group, without which it could commit nothing anyway. No format or message changes.

## Review

Not yet attacked.
