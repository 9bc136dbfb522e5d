# The PostgreSQL mirror exited if its snapshot expired

## How it showed

A tester of the connectors stalled the link for 55 s between two pages of the first snapshot. The mirror ended with an uncaught 410.

## Cause

Only a 410 of the change feed was caught.

## Fix

The mirror says so, and loads the snapshot again. A channel that always takes longer to read than a snapshot lasts [still never loaded](1063-slow-channel-never-loads.md).

## Test

`PostgresMirrorIT.aSnapshotThatExpiresIsLoadedAgain`, which failed before the fix.

## Cost

None.

## A failover, and a large snapshot

It also ended if its database came back as a standby, since the state 25006 (read-only) was not among the transient ones. Now it is, and the driver is asked for a primary.

It kept a whole snapshot in memory, twice: as rows and as one JDBC batch. Writing each page to PostgreSQL as it comes would bound that, but a million rows take longer than a snapshot lasts, so the load would
begin again for ever. The rows go to a temporary file first. `PostgresMirrorIT` loads 120 MB in a heap of 64.
