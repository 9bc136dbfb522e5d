# 63. A workflow that holds a `StringJoiner` is replayed from its start

Fixed, but for a stated limit. `ResumingTest.aLongHistoryIsNotReplayedFromItsStartWhateverTheWorkflowHolds` and `…HoweverMuchTheWorkflowHolds` show the fix.
`ResumingTest.anyWorkflowWithoutCheckpointsIsPausedAndGoesOnWhenItIsResumed` shows the limit: a workflow that cannot be saved is paused, and loses nothing.

## How it showed

The first independent check found it.

A workflow with 40,000 recorded matches replays them all after a failover. Its result is right, and its status has a warning.

## Cause

The deploy accepts types that a checkpoint cannot save, and a workflow that holds one gets no checkpoint.

## Fix

1. A `StringJoiner`, a `StringBuffer` and the statistics of ints and longs are saved. A joiner does not tell its delimiter, so `Joiners` notes it when one is made.
2. A deploy refuses a loop that waits while a variable holds a stream, a `Matcher`, a format, a digest, a buffer or a reader (`UnsavableLocals`). A program that was deployed before still loads.
3. Where the code does not show it, a workflow that has been unsavable for 9,000 events is paused as `unsavable`. It keeps its journal and answers, and can be migrated.
   In the last 1,000 of those events a checkpoint is tried every 37, in case only some waits hold the object.
4. From format 8 on, a checkpoint of 10 to 64 MiB is compressed, and old workflows get the newest shapes. A read-only workflow and an old one are now paused too, if they cannot be saved.
5. The pause comes at each multiple of 9,000 events, in the append that reaches it. So a resumed workflow goes on for 9,000 more, and an upgrade does not at once pause every workflow that is already long.
6. From 2,000 events on, each checkpoint is restored once before it is kept. One that could be saved but not restored, such as a `subList` inside its own list, had also meant a replay from the start.
7. Step 4 at first also paused a workflow that held too much. That was a new bug, since such a workflow is within the table of limits and had committed before. The independent check found it, with 12 MB and 40,000 matches.
   Now size never pauses a workflow, and a checkpoint that is still over 10 MiB is sent, stored and loaded in pieces of 2 MiB (`CheckpointPieces`).
   It counts once its last piece is in the log, and only then replaces the one before. Any other append deletes an unfinished one.

## Test

`ResumingTest.aLongHistoryIsNotReplayedFromItsStartWhateverTheWorkflowHolds` and `aWorkflowThatCannotBeSavedIsPausedBeforeItsReplayGrowsLong`, and `ExactnessTest`.
Also `aLongHistoryIsNotReplayedFromItsStartHoweverMuchTheWorkflowHolds`, `anyWorkflowWithoutCheckpointsIsPausedAndGoesOnWhenItIsResumed` and `UnsavedHistoryTest`.
For step 7, the case `hoardNoise` of the first of those, `aWorkflowThatHoldsTooMuchForAnyCheckpointCommitsByItself` and `JournalTest`.

## Cost

Some programs that were accepted are now refused, even if their loop is short. A long workflow that would have committed after slow replays now waits for an operator. Making a `StringJoiner` takes a lock.
Pieces are part of format 8. Such checkpoints are up to 7,000 events apart, so that they add no more to the log than whole ones, and a home keeps 256 MiB of them for one workflow's rewinds. Their workflow resumes in a sandbox. The console and a migration do not use them.
A long workflow's checkpoints take about twice the time. Compressing counts as the workflow's CPU time, and can move it to a sandbox.

## What is left

A workflow gets no checkpoint if it holds over 64 MiB, or if its checkpoint is over 10 MiB and over an eighth of a lane's part of the node's heap. That is now a stated limit: it is paused as `unsavable`, like any workflow without checkpoints, and goes on if it is resumed.
This undoes "size never pauses" for those sizes alone. A replay without a bound holds up a node at each failover, and nobody had chosen that. A workflow may hold a gigabyte. The codec would have to read and write streams, and the node would have to pass
pieces between the sandbox and the home without ever holding them all. That was not tried.

## Review

A second reviewer found that a deploy refused waits that cannot repeat: one that is followed by a `return` inside a loop, and one in a `switch` with a guard.
A loop is now found by the flow of control (`ExactnessTest.aWaitThatCannotRepeatIsNoLoop`). Workflows of 10,500 events that held caught exceptions or joiners were saved, and not paused.
One that held a `TreeSet` copied from a descending view was paused, since the JDK's reversed comparator cannot be saved.

A further review found that a workflow which is loaded again at each wait could pass a multiple of 9,000 unpaused, since it had not yet tried a checkpoint in that load. It now tries one first (`UnsavedHistoryTest`).

A tester of the pieces held 12 to 45 MiB through kills, rewinds, a resharding and a restore. But a migration's verdict can carry only a whole checkpoint, so such a workflow
replayed all its 30,000 events after one. That is now fixed (`ResumingTest.aMigrationKeepsACheckpointThatNeedsPieces`): the check has as much room as a run, the request that changes the program brings the first piece,
and the workflow stays paused as `migrating` until the last. Sending the pieces first was rejected, since they could mix with a worker's pieces of the old program's checkpoint.
A migration that is interrupted between two pieces has changed the program, and the workflow is replayed from its start once it is resumed.
