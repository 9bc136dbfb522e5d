# A refused restore started the cluster in its folder

## How it showed

A tester of the operator's tools gave `restore --dir` the folder of a stopped cluster. The command failed, but left that cluster running, and its workflows called their services.

## Cause

The nodes were started before anybody asked whose they were.

## Fix

A restore notes its backup's origin in the folder, and refuses a folder whose cluster has another or none.

## Test

`RestoreTest.aFolderWithAnotherClusterIsRefusedBeforeItsNodesAreStarted`, which failed before the fix.

## Cost

A restore into a folder that an older release left unfinished must begin again in an empty one.

## Review

A second tester repeated a restore that had finished, and its cluster was started again. The note is now deleted when the restore ends. Only the tester's script shows that.
