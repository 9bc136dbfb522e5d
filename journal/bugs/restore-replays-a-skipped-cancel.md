# A restore carried out a cancel that had been skipped

## How it showed

By reading `LogTail`, while working out what a cancel by label would do to a backup. It was not seen on real nodes.

## Cause

Beyond a backup's position, the tail of the log keeps cancels and drops most other commands. Suppose a workflow is resumed there, and `cancel --all --reason failed` then
leaves it alone. The restore has the cancel without the resume, finds the condition true, and aborts a workflow that nobody had cancelled.

## Fix

A cancel that left its workflow running is not part of the tail.

## Test

`LogTailTest.aCancelThatItsConditionStoppedIsNotReplayedWithoutWhatStoppedIt`, which failed before the fix.
