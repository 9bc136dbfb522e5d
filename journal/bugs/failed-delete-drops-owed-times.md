# A schedule whose delete had failed lost the times that it owed

## How it showed

A tester of the core deleted a schedule that was behind, got a 503, and later resumed it instead. Of 17 times that were due before the delete, 5 never ran.

## Cause

A delete first pauses its trigger. That pause lacked the fix of [bug 39](39-schedule-drops-times.md), which records the times that are owed.

## Fix

Both pauses find those times in the same way. That of a delete is never refused for having too many.

## Test

`StartOnceTest.aScheduleThatIsResumedAfterAFailedDeleteStartsTheTimesThatItOwed`, which failed before the fix.

## Cost

A delete reads the trigger's state once more.
