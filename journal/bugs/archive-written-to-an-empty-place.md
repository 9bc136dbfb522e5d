# Deeds left while the archive was not mounted

## How it showed

On real nodes, the archive's folder was swapped for an empty one for 5 s, as when a volume is not mounted. The cluster said that all was well, and sent 114 deeds in 3 s.
With the folder back, the archive had a hole: `--verify` failed, and a follower could not pass it. A promotion from the real volume meanwhile would have repeated those deeds.

## Cause

A leader checked once that the place held its archive. After that any write that succeeded counted.

## Fix

`ArchiveAccess` reads the object `owner` after each piece of work, and also before it unless the last piece succeeded. A check before alone would leave a race.
Remembering the folder's inode would not cover a bucket, nor survive a new mount. A follower that finds the place empty now waits, where it used to exit with a wrong reason.

## Test

`StalledArchiveTest.deedsWaitWhileThePlaceIsEmptyAndTheArchiveGoesOnWhenItIsBack`, which failed before. The follower's waiting has no test in the project.

## Cost

One small read for each write, so a deed waits one or two round trips to the store longer. That was not measured.
