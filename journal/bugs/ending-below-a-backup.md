# A workflow that was acknowledged below a backup's position came back as running

## How it showed

The author of [the list of promises](../promises.md) found it among the documents' own limits.

It was a documented limit ([T15](../limits/T15-ending-below-a-backup.md)). A workflow that changed no tuple, or that aborted on what it had seen, was acknowledged at a position below a backup's.
In the restored cluster it ran again, and could end otherwise, with other calls and children after its commit.

## Cause

Such a workflow has no attempt and no hold. Its worker takes a position, checks its claims there, and only then tells the home. The seal could not wait for that, since the home did not know of it.
The log's tail also dropped the earlier pieces of an ending that came in several appends.

## Fix

Before a seal, the home fetches a position and logs it as a fence. From then on it refuses an ending below the fence, and the worker checks again at a later position.
So each such ending is either in the tail, or above the backup. The fence is stored, so it outlasts elections and splits.
The tail keeps all the commands that led to an ending below the position, and leaves out a refused ending that came after the cut.

Left: a read-only workflow that has waited since its snapshot cannot be moved to a later position. That is known issue 81, for which no fix is possible.

## Test

`BackupCutTest.aWorkflowThatChangesNoTupleDoesNotEndBelowABackupThatLacksIt` and two cases of `LogTailTest`, which all fail without the fix.
The simulation's `EXACT_BACKUP` now covers aborts and every type of workflow.

## Cost

Format 8: one command and one key in each shard. A seal waits for one position. A workflow whose ending is under way at that moment is replayed once. Nothing changes between backups.

## Review

A second reviewer ran six rounds of backups, a leader's death and a restore. No old fence stopped a restored home. About 1,450 seeds passed. It held.
On real processes, a cluster of format 7 was upgraded, and its backups from before and after were restored.
