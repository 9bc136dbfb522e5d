# `fermata_votes` grew for ever

Found by a review of excused bugs.

## How it showed

The table got a row for each call, and the manual told operators to delete old ones by hand.

## Cause

A service must know a repeat, and nothing says when the last one has come.

## Fix

Each ending deletes the rows older than the retention, 90 days, among the 16 after its own. Ids are random, so that is a fair sample. An index on the time would have needed a migration that waits for every prepared transaction.

Only an ending commits a row, and a cluster that has recorded one sends the prepare no more. So a row is missed in two cases. A confirm whose 200 was lost, and that is repeated 90 days later, gets a false 409. And a backup of that age can prepare again, after the pause that every restored workflow has.

Asking the cluster whether a workflow is done lost: a client that points to another cluster or namespace gets the same 404 as for one that was purged.

## Test

`ParticipantIT.endingsSweepOutTheVotesThatAreOlderThanTheRetention`.

The simulation has no Spring and no PostgreSQL.

## Cost

Those two cases, and one statement for each ending. A user that may not delete keeps all rows.
