# A disk was trusted although its log had lost records

## How it showed

The outside review suspected it.

A lone replica acknowledged a write. That batch of the node's log was damaged, and the machine rebooted. The node reported the damage, but the replica led without the write.

## Cause

The lost batch also held the latest head of the replica's log. The head before it made a log that was whole, so the replica was merely unproven, as after any reboot.
A lone voter then goes on, and so does any replica with `--trust-disk-after`.

## Fix

A replica without a mark counts as lost if records are missing after its last head (`Disk.headPrecedesGap`), and it is a lone voter or has `--trust-disk-after`. That flag trusts no disk whose log has a gap.
After such a gap the log is not cleaned until the process has written a whole segment, so that the gap stays in sight.

Damage to the very last batch of a node's log looks like a write that a power cut tore, and so like no loss. That was [fixed later](1254-damaged-last-write.md).

Nearby: without direct I/O, a start now writes the log's last batch again. After a failed sync Linux keeps such pages as if they were written.

## Test

`OnlyCopyTest.aLoneVoterWaitsAfterARebootIfItsLatestWritesMayBeLost` and `RebootTest.aDiskWhoseLogHasAGapIsNotTrustedByItself`, which failed before the fix.
`OnlyCopyTest.aStartWritesTheLastBatchAgain` shows only the write: a failed sync was not staged.

## Cost

With one replica a shard, damage to the log and a reboot now stop every group that has written nothing since the damaged place, until an operator trusts the disk.

## Review

A second reviewer lost the write all the same, with starts that ended before the replica opened: the cleaner had dropped the damaged segment meanwhile. That is fixed, and the test now has such starts.

A third reviewer ran 48 cases on real files: a lone voter, and one of three with `--trust-disk-after` whose up-to-date peer was gone. The segment with the last write was flipped, zeroed, cut short, emptied, removed or replaced by a folder.
Then came no early starts, or six, which opened the storage alone or the replica too, with or without the flag. No replica led without the write.
