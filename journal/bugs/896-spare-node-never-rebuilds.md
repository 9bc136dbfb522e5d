# 896. With two of five down, the one spare never voted

## How it showed

A model that wrote none of the code found it on real nodes. The spare had the whole log, and one more death stopped everything.

## Cause

A learner was admitted only once every wanted voter had answered. The second dead node stayed wanted, for want of another spare.

## Fix

A learner does not wait for a member that has been silent for 8 s. Three proven voters still store its fence. With two spares both dead nodes missed the move already, so this allows no new kind of history.

## Test

`SoundMajorityTest.oneSpareReplacesOneOfTwoThatStayDown`. No model has changes of members among five. `MembershipFaults` has them on the real code, with old disks.

## Why the simulation missed it

The replication walks demanded progress only once every node was back, and then a unanimous vote ends any wait. `MajorityWalk` now keeps a minority away. One story even relied on the wait.

## Cost

A voter that is down can now miss a move. [Its older group counts](../limits/T01-older-groups.md), as that of a replaced voter always did.
