# 841. A consumer pays again after a restore

## Who found it

A model that wrote none of the code, on real nodes.

## How it showed

A restored order put its invoice again, and the consumer paid it under a new key, with no pause.

## Cause

A consumer counted as caught up at its first look that left room, which on an empty channel is at once.

## Fix

A definition names the cluster in which it was made or last resumed, and each home knows which clusters have followed its latest restore. Other triggers' runs are marked until an operator resumes the trigger with `--reason restored`. A marked workflow also pauses before a commit that puts on a channel which a trigger reads. Its home's leader asks for those channels, in `AppendNotes`.

## Wrong guesses, and options that lost

The design let a plain resume lift the mark. That would free the backlog of a consumer which was paused in the backup. Pausing before any put would stop nearly every workflow after a promotion that waives one service.

The first fix had a bug of its own. `AppendNotes` kept one waiting commit for each workflow, so a second worker pushed out the first, which then asked for ever. The simulation showed it as `NOTHING_LEFT`.

## Test

`RestoredDeedsTest.aRestoredWorkflowPausesBeforeItPutsWhatATriggerReads` and `aSecondRestoreMarksAResumedTriggerAgain`. Planted: `restore-trusts-triggers`.

## Why the simulation missed it

Its triggers took no part in seeds that restore. Now they do, with one count of deeds for both clusters.

## Cost

One command for each trigger after a restore. An expiry's moves and dead letters are not held back, so a consumer of those must be resumed only after them.
