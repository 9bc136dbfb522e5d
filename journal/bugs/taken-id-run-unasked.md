# A child whose id was taken ran unasked

## How it showed

A child that was paused as `id-taken` committed once its type was migrated. So a routine `migrate --all` could ship an order a second time. `resume --all` would have run it too.

## Cause

A migration ends any pause. That is safe where the run meets its trouble again, and is paused again. But a taken id is met only once, at the start.

## Fix

A migration moves such a child and leaves it paused. `resume --all` leaves it out unless that is its `--reason`, as for `restored` and `key-expired`.

## Test

`EndingsTest.aMigrationDoesNotDecideThatAChildWhoseIdIsTakenMayRun` failed before the fix. `InboxIT.aChildWhoseIdIsTakenIsResumedOnlyForThatReason` covers the command, whose fault was found by reading.

## Cost

None.
