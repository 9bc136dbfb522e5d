# `backup --verify` passed a file that lacked a piece

## How it showed

A tester of the backups found it by reading. A restore refuses such a file, but by then the backup is needed.

## Cause

Each piece has its own checksum, and only the shards' last pieces were counted.

## Fix

The pieces of each shard must be numbered without a gap.

## Test

`RestoreTest.aBackupThatLacksAPieceIsNotWhole`, which failed before the fix.

## Cost

None.
