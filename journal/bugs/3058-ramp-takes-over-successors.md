# A ramp of 5% took over the workflows that start their own successors

Found by a field trial, on real nodes.

## How it showed

100 subscriptions went through 40 periods, each the child of the last. Under a ramp of 5%, the new program ran over 80% of the last period.

## Cause

A child of the new program stayed with it, and each child of the old one drew a new lot. So every line crossed over sooner or later.

## Fix

A child's start names, for each type among its ancestors, the first that had it. A child of such a type uses that id for its lot. So a line draws once for each type, also if two types take turns.

To let every child inherit its parent's lot is simpler. But a batch that starts ten thousand children of another type would then put all or none of them on the ramp. That still holds for children of an ancestor's own type.

## Test

`RampsTest.aSuccessorDrawsNoNewLot`.

## Cost

A child's start is longer by a type's name and an id, for each type among its ancestors.
