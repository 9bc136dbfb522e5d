# A patch could not mend a failure in a branch

Found by a tester, on real nodes.

## How it showed

A branch threw, its parent's join passed that on, and the workflow was paused. The migration to a fix behind `patched` was refused with the old path's exception. Without the fork it passed.

## Cause

The second try gave true only after the journal's last event. Here that event was the join, which follows the branch's failure.

## Fix

The old program's replay marks, for each branch, whether its last step has stopped the workflow or has thrown what nobody handled. It follows an exception down the joins that passed it on. The new patches of such a step are true, wherever in the journal it lies. The second try is gone. See [4020](4020-patch-false-at-unreached-place.md).

## Test

`MigratedPatchesTest.aBranchThatHasFailedOnTheOldSideGetsTheNew`. A failure that the parent has caught keeps its false, in `aPlaceThatItHasPassedIsFalse`.

## Cost

The old program's replay reports about 25 bytes for each branch that the workflow has had.
