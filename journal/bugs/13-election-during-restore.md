# An election during a restore ended nodes at every start

## How it showed

The outside review found it.

A shard's leader was killed between two pieces of a restore. Both other nodes exited with "a stored record is missing", and again at each start.

## Cause

A replica that starts or is elected built its state machine on the half-loaded store. There one key named another that had not arrived.
A value that was loaded only in part would have been parsed in the same way.

## Fix

While a backup is partly loaded, the state machine is built on an empty store, as during a split. The indexing that old backups need is done
by `ImageIndexer`, which lives for one piece and reads only what it wrote itself.

Such a shard never serves. And the last step of a restore is refused unless every shard has its last piece, where it used to take the
command's word.

What is left: nodes trust the contents of a piece. The file's checksums guard against damage, but an admin who forges a piece can still stop the
nodes of the cluster that is being restored.

## Test

`RestoreFaultsTest.aNodeMayRestartBetweenAnyTwoEntries` and `aClusterDoesNotOpenBeforeItsShardsAreLoaded`, which both failed before.
The simulation now cuts each backup into small pieces (`SmallPieces`): in every table, within values, and between the commands of the tail.
With the bug planted again (`built-on-half-a-backup`), seed 62 failed.

## Cost

One more request to each shard at the end of a restore. No format has changed.

## Review

A second reviewer tried 25 seeds with one entry in a piece, under wipes, killed leaders, power cuts and repeats from the first piece. It held.
