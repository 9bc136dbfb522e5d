# A split that waited for disk room blocked every backup

## How it showed

A reader found it. A resharding cannot be called off, no backup could begin during one, and only one node's log said that it waited.

## Cause

`Backups` refused while any shard was pending. The real danger is much shorter: from a shard's split until the view has its other half, a backup would lack that half.

## Fix

The refusal is gone. A request for an image carries the view's number of shards, and the filter that turns away all requests of an older map turns this one away too.
A split after the image closes the leader, which abandons the image unless it is sealed. `fermata status`, `fermata reshard` and `/v1/cluster` name the disks.

Calling the split off was the other option. Groups would have to leave the view, which nothing else needs.

## Test

`BackupCutTest.aSplitThatWaitsForRoomIsShownAndHoldsUpNoBackup` and `aShardThatHasSplitGivesNoImageUntilTheViewHasItsOtherHalf`. The simulation's backups now run during its reshardings.

## Cost

A backup whose first moments meet a split fails, and says to take it again.
