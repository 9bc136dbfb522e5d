# `fermata archive URL` returned before the archive had caught up

## How it showed

Found by reading. If the store was away when the command first asked, it returned as soon as any old cut could be read. A planned move relies on that command to lose nothing.
Two smaller faults came with it: `--every 500ms` was refused, and `--verify` took what the retention deleted meanwhile for damage.

## Cause

A status with no cut was read as cut 0. Durations had no milliseconds. The check kept to the oldest cut of the moment at which it began.

## Fix

The command counts from the first status that has a cut. A check that misses an object begins again if the oldest cut has moved on.

## Test

`ArchiveCommandTest`, and `ArchiveTest.whatTheRetentionDeletesDuringACheckIsNoDamage`.

## Cost

Starting an archive takes one cut longer.
