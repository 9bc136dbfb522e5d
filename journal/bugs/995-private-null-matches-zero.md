# On a private channel, null matched an omittable 0

Found by a model that wrote none of the code, on real nodes.

## How it showed

`where("payment.fee", null)` counted one tuple on a shared channel, and two on a private one.

## Cause

The fix that made a missing entry of a map match null sent every null through the field's outline. That reads a null as the default of an `@Omittable` field, so the pattern asked for 0.

## Fix

A null takes that way only for a field that is null when it is missing.

## Test

`VariantFieldsTest.butItIsNotNull`, which asks both kinds of channel. The simulation's patterns have no nulls.

## Cost

None.
