# Bug 36: saving or restoring a checkpoint aborted a workflow

## How it showed

The outside review found it.

A workflow with a `TreeSet` whose comparator could no longer compare one element, and one with a `headMap` in a cycle, aborted as `internal-error`,
but only if they ran long enough for a checkpoint.

## Cause

The codec calls the program's comparators, and a save did not catch what they threw. A rewind and a reload in memory did not expect a checkpoint that cannot be restored.

## Fix

Whatever is thrown in a save makes the state unsavable, and whatever is thrown in a restore makes the checkpoint damaged. A rewind then loads the workflow,
which skips to an earlier checkpoint. A reload keeps the objects that it has.

## Test

`ThrowingTest`: `costsOnlyTheCheckpointThatIsSaved` and `costsOnlyTheCheckpointThatIsRestored`.

## Cost

None.

## Review

A second reviewer held hostile exceptions over a checkpoint, and found nothing.
