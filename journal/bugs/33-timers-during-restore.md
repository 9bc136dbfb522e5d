# Timers ran while a restore was unfinished

## How it showed

The outside review found it.

A restore was interrupted for 45 s. A timer with 32 s left at the backup fired within 2 s of the restore's end.

## Cause

A new leader adds the time since the shard's last command to shard time. After a restore that was the time since its last piece.

## Fix

Each shard logs an empty command when the last step asks whether it is loaded, and again just before it opens. The first covers a leader
that dies before it can open the shard. In that case the time from the last step on counts, as in any failover.

## Test

`RestoreFaultsTest.timersStandStillUntilTheRestoreIsOver`, with and without such a death. Both failed before.

## Cost

Two more log entries for each shard. No format has changed.

## Review

A second reviewer paused a restore for 200 s, and killed all nodes within its last step. It held.
