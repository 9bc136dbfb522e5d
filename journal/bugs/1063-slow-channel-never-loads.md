# The mirror never loaded a channel that took over 45 s to read

Found by a tester of the connectors, and left when [the mirror's exit](mirror-exits.md) was fixed.

## How it showed

The snapshot expired between two pages, and the load began again, for ever.

## Cause

A client's read undid later changes only from the shard's recent ones, although reports already use all that the change feed keeps.

## Fix

The later pages of a query of every key use those too. That helps every client. A query of one key does not, since it would then have to wait for holds that it can pass now.

The mirror could not have done it alone. Following the feed from its beginning fails once the retention has passed, and a cursor cannot be moved to a newer snapshot.

## Test

`SnapshotsTest.aScanOfEveryKeyLastsAsLongAsTheChangesAreKept`.

The simulation accepts a 410 after 30 s, as the promise does.

## Cost

A late page undoes all changes to its channel since the snapshot, so a slow read of a busy channel gets slower as it goes.
