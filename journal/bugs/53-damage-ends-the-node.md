# 53. Some damage to one replica ended the whole node

## How it showed

A node exited with 74, or never started: after a MANIFEST went missing under `LANG=de_DE`, with a bad sector in a MANIFEST, after a state's folder had vanished, and after an old copy was unpacked over its folder.

## Cause

Damage is told from a full disk by the words of the system's error, which the C library translates, and one wording was not known. Two moves of files did not expect a missing source or an existing target.

## Fix

- A node sets `LC_MESSAGES` to `C` as it starts. Neither the JDK nor RocksDB passes on the error's number.
- A bad sector in a manifest, in CURRENT, in the node's own records or in `slow-workflows` is damage, and so are the errors by which a file system reports its own.
- A folder or a spare that has vanished is made again or skipped, and a spare of the same name is replaced.

A node whose whole `log` folder is removed while it runs still stops with 74, since it can no longer write. It starts again as one with a lost log.

## Test

`DamagedFilesTest` harms each kind of file in six ways before a start, and removes folders under an open store. `HostileEnvironmentIT` has a bad sector in German. Both failed before the fix.

## Cost

The system's errors in a node's log are in English.

## Review

A second reviewer put a folder in the place of a manifest. The node does not take that for damage: it refuses to start, and says "Is a directory". That was left as it is. No other case was run.
