# 53. Some damage to one replica ended the whole node

## How it showed

The outside review found it.

A node exited with 74, or never started: after a MANIFEST went missing under `LANG=de_DE`, with a bad sector in a MANIFEST, after a state's folder had vanished, and after an old copy was unpacked over its folder.

## Cause

Damage is told from a full disk by the words of the system's error, which the C library translates, and one wording was not known. Two moves of files did not expect a missing source or an existing target.

## Fix

- A node sets `LC_MESSAGES` to `C` as it starts. Neither the JDK nor RocksDB passes on the error's number.
- A bad sector in a manifest, in CURRENT, in the node's own records or in `slow-workflows` is damage, and so are the errors by which a file system reports its own.
- A folder or a spare that has vanished is made again or skipped, and a spare of the same name is replaced.
- A log whose folder has vanished makes it again. A log file that turns out to be damaged gets no more writes, and only then are replicas told to write their records again. They used to write them to the same file, even one that had been removed.
- A folder in the place of a file is damage. `slow-workflows` is no longer mapped, since cutting it short made the next write fatal.

A log file that is missing or cut short at a start leaves no trace that storage could report. Its replicas find that out as they do for an old disk.

## Test

`DamagedFilesTest` harms each kind of file in seven ways, before a start and under an open store, and demands a report. It also removes folders under an open store. `HostileEnvironmentIT` has a bad sector in German. Both failed before the fix.

## Cost

The system's errors in a node's log are in English.

## Review

A second reviewer put a folder in the place of a manifest. The node refused to start, and said "Is a directory". That is now damage too.

A third reviewer ran 54 more starts: with garbage appended or in place of a file, another state's file, a dangling link, a folder that is not empty, stray copies, and a file in place of a state's folder.
All went on but one. A dangling link in place of a state's folder is refused with a clear message, which is right for a volume that is not mounted.
