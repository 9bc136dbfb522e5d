# The PostgreSQL mirror exited if its snapshot expired

## How it showed

A tester of the connectors stalled the link for 55 s between two pages of the first snapshot. The mirror ended with an uncaught 410.

## Cause

Only a 410 of the change feed was caught.

## Fix

The mirror says so, and loads the snapshot again. A channel that always takes longer to read than a snapshot lasts still never loads.

## Test

`PostgresMirrorIT.aSnapshotThatExpiresIsLoadedAgain`, which failed before the fix.

## Cost

None.
