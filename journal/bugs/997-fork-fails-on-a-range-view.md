# A fork ran `compareTo` on a key without fields

Found by a model that wrote none of the code, on real nodes.

## How it showed

Each bid kept `bids.headSet(this)`. The first fork aborted with a `NullPointerException`, and a checkpoint was skipped as damaged.

## Cause

The JDK compares a range's bounds when it makes the view. In a cycle the bound was not filled yet, since it was waiting for that very view.

## Fix

`Postponed` puts a placeholder where such a view cannot be made yet. The keys get their other fields, and the view and all that holds it follow at the end. Bounds that still cannot be compared are refused with a reason.

Two other ways lost on paper. Swapping the comparator fails for a view of a view, which checks its bounds against its parent's. A lazy proxy needs the interfaces of an object that does not exist yet.

## Test

`CyclesTest`. The simulation's programs hold no cycles.

## Cost

None in what is stored.

## A wrong guess

`ThrowingTest` failed with the fix. We took that to mean that the fix hid damaged checkpoints, and undid it. In truth that test had used this very bug to make a restore throw.
Its program now has a bound that really cannot be compared, and its old one is a row of `CyclesTest`.
