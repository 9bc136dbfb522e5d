# A second restore reported success, and loaded nothing

## How it showed

The outside review found it.

`restore` was run again on a cluster that had been restored from that backup, and had changed since. It printed "is restored" and exited with 0.

## Cause

Once a restore had ended, nodes acknowledged every piece without loading it.

## Fix

They refuse such a piece with 409, and say that the restore had already finished. The first piece of each shard is judged by a view that
the control group has confirmed. The last step can still be repeated, since its answer may be lost.

## Test

`RestoreFaultsTest.aSecondRestoreSaysThatItLoadsNothing`, which failed before.

## Cost

A command that was interrupted just after its last step now exits with 1 when it is repeated, and says why. It does not go on to `--shards`.

## Review

A second reviewer repeated the restore at a node that had been cut off when the first one ended. It held.
