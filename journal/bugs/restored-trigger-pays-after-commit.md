# After a restore, a trigger's run paid again after its commit

## How it showed

A schedule or a consumer pays with `callAfterCommit`, as the manual advises. The old cluster runs a time or a tuple after the backup.
The restored one runs it again, and the bank gets a second request under another key. Nothing pauses. The same run with an awaited deed did pause.

## Cause

After-commit calls were exempt from the pause, "since they keep their keys". That holds for a workflow whose secret is in the backup, and for its children.
A trigger draws a new secret for each run.

## Fix

The home notes `new_keys` in the start of a run that was due before the restore, and its children inherit that. Such a workflow pauses in place of a commit that promises a deed.

Giving these runs their old keys lost. It would do for a schedule, whose time names the run. But a consumer's equal tuples have nothing to derive different keys from.

Three real nodes were backed up with 420 workflows and a consumer of 90 tuples under way, and went on to make all 510 deeds. After the restore, the consumer was paused and
resumed, and a node was killed. Without this fix and [the next](resumed-consumer-forgets-a-restore.md), 66 deeds were made twice. With them none was, also after
a resharding, a migration and a second restore with `--last-state`.

## Test

`RestoredDeedsTest.aRunThatTheBackupDoesNotHavePausesBeforeItPromisesADeed`. The test after it shows that other workflows still go on, under their old keys.

## Cost

It also pauses a run whose deed has a business key, and a later attempt at a tuple whose series is in the backup. Either would have been safe while its key lasts.
