# 897. A death and an eviction during a move made the first node return in vain

## How it showed

A model that wrote none of the code found it on real nodes. While a fourth node copied, one voter died and a second got SIGTERM. The first came back after a reboot, and the group waited for the second.

## Cause

A proxy did not count in a group of three that had a learner, and the learner could not be admitted without the dead voter.

## Fix

The proxy counts. The admission still hears the learner. The model never had the exception.

## Test

`SoundMajorityTest.aProxyCountsWhileTheGroupMoves`.

## Why the simulation missed it

The replication walks demanded progress only once every node was back, and then a unanimous vote ends any wait. `MajorityWalk` now keeps a minority away.

## Cost

None known. A proxy still does not count in the moment when a change of members is uncommitted, and the group still waits if the learner is down too.
