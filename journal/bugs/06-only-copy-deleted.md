# 6. One bad bit made a start delete the only copy of a shard

## How it showed

The outside review found it.

With one replica, one flipped bit in the newest table left 0 of 71 MB after a start, and nothing was set aside.

## Cause

A head that could not be read counted as no head. The start made an empty state, and swept all other generations as leftovers.

## Fix

Every place that deletes a state, a log or a replica now has evidence that the data is durable elsewhere, or sets it aside (`SetAside`).

| Place | What goes | Evidence, or what happens without it |
| --- | --- | --- |
| `LogHandle.sweep`, at a start | The other generations | A saved state was read, and the log continues it. **Otherwise they are set aside**, except copies that have no head yet. |
| `Replica.restartOn` | The state that a copy replaces | The copy is complete, flushed, and shows no damage. |
| `CopyReceiver.abandon` | Half a copy | It was never in use. |
| `DurableLog.trim`, `Replica.onUnreadable` | Old entries | The state that holds them is flushed. |
| `DurableLog.truncateFrom` | The log's tail | It is not committed, and a leader has replaced it. |
| `DurableLog.restartAfter` | The whole log | A flushed copy is further on. |
| `Recovery.cutShort` | Entries after a damaged one | They stay until a leader overwrites them, or an operator trusts the disk. |
| `LogHandle.retire`, also from `LocalReplicas.deleteLeftovers` | A replica that has left | The view says so only after the group's leader has confirmed the new members. **If the disk names no other voter, it is set aside.** |
| `Replicas.create` | The head of an earlier blank replica | The group has never run. |
| `LogCleaner` | The oldest segment | Its live records were written again. **One with unreadable or missing records is set aside.** |
| `DatabaseRecovery` | A database that does not open | Set aside. **It no longer replaces the one that was set aside before.** |
| RocksDB, as it opens | Tables that the manifest does not name | **If the manifest ends within a record, is shorter than after the last flush, or names a missing file, links to all files are set aside first.** |
| `BackgroundDeleter` | The folder `trash` | Only the places above fill it. |
| `drain` | Tells an operator that a node may go | See bug 3. |

## Test

`OnlyCopyTest`, of which four cases failed before the fix. One puts the folder back, and finds every key. `DamagedFilesTest` covers the manifest.

## Cost

Disk: a node never deletes what it has set aside, where it used to keep one folder for each group. Each needs a new case of damage.

## Review

A second reviewer checked that an ordinary drain sets nothing aside, and found [another way to lose the only copy](init-over-data.md), which is fixed.

## A manifest that is cut between two records

The author of the first fix noted it. Such a manifest looks intact, so RocksDB deleted the newer tables. To keep every table that the manifest does not name would fill the disk, since each crash within a flush or a compaction leaves some.

After each start and each flush, `ManifestLength` now notes the manifest's length in the file `FLUSHED`, before the log may be trimmed. RocksDB has synced those bytes, so no crash leaves fewer.
If a start finds fewer, or cannot read the note, it sets links to all files aside.

That alone failed a test. A cut above the noted length can hide a compaction whose inputs are deleted. RocksDB opens only some of the newest tables, so it missed that, and deleted the output.
So a start first opens the database for reading, which deletes nothing, and also sets links aside if the manifest names a file that is gone. Any other cut above the noted length hides only writes that the log still holds.

Tests: `CutManifestTest`, and in `DamagedFilesTest` a cut at every record, a hidden compaction, each harm to the note, and a crash within a flush, which sets nothing aside.

It costs two more syncs for each flush of a state and each opening, and a second reading of each manifest at a start. Older builds ignore the file.
The note protects a folder from its first start under this build on. It cannot if it is lost too, or could not be written, which is logged.

## Review

A tester of the fix for cut manifests moved the folder that was set aside back to its old name. It lacked the note, so the next start deleted its tables. The note is now kept with it (`CutManifestTest`).
Kills, power cuts, full disks and a downgrade set no sound disk aside.
