# 63. A workflow that holds a `StringJoiner` is replayed from its start

## How it showed

A workflow with 40,000 recorded matches replays them all after a failover. Its result is right, and its status has a warning.

## Cause

The deploy accepts types that a checkpoint cannot save, and a workflow that holds one gets no checkpoint.

## Fix

1. A `StringJoiner`, a `StringBuffer` and the statistics of ints and longs are saved. A joiner does not tell its delimiter, so `Joiners` notes it when one is made.
2. A deploy refuses a loop that waits while a variable holds a stream, a `Matcher`, a format, a digest, a buffer or a reader (`UnsavableLocals`). A program that was deployed before still loads.
3. Where the code does not show it, a workflow that has been unsavable for 9,000 events is paused as `unsavable`. It keeps its journal and answers, and can be migrated.
   In the last 1,000 of those events a checkpoint is tried every 37, in case only some waits hold the object.

## Test

`ResumingTest.aLongHistoryIsNotReplayedFromItsStartWhateverTheWorkflowHolds` and `aWorkflowThatCannotBeSavedIsPausedBeforeItsReplayGrowsLong`, and `ExactnessTest`.
For what is left, `KnownBugsTest.aLongHistoryIsNotReplayedFromItsStartHoweverMuchTheWorkflowHolds` is expected to fail.

## Cost

Some programs that were accepted are now refused, even if their loop is short. A long workflow that would have committed after slow replays now waits for an operator. Making a `StringJoiner` takes a lock.

## What is left

Replay is still unbounded for a workflow whose state is too large for a checkpoint (10 MiB). Pausing it would stop workflows that are within the documented limits.
The same holds for an unsavable workflow that is read-only, or that began before the third encoding: older nodes could not read the new shapes, and an upgrade should pause nothing.

## Review

A second reviewer found that a deploy refused waits that cannot repeat: one that is followed by a `return` inside a loop, and one in a `switch` with a guard.
A loop is now found by the flow of control (`ExactnessTest.aWaitThatCannotRepeatIsNoLoop`). Workflows of 10,500 events that held caught exceptions or joiners were saved, and not paused.
One that held a `TreeSet` copied from a descending view was paused, since the JDK's reversed comparator cannot be saved.
