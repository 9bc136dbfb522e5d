# What is deleted stops costing anything

## The problem

One node took 2,500 workflows of 100 KB each, and then purged them all. Most of its 480 MB stayed in use, also after a restart. RocksDB's universal compaction goes by the sizes of sorted runs, and deletions are tiny.
Only a split made a node compact a state. Scans paid too: [a job that is never taken](indexes-on-demand.md) pins the head of its queue, and every take stepped over all the deleted jobs behind it.

## Room

The question is how much of a state is dead, and RocksDB finds that out only by compacting. Only the last option was built.

| Option | Why not |
| --- | --- |
| Compact every so often | A shard of 20 GB is rewritten for nothing, or waits for days. |
| RocksDB's collector that marks files with many deletions | Indexes make such files all the time, and it knows nothing of the sizes of blobs. |
| Count deletions | 190 deleted values of 100 KB among 20,000 small rows are 2% of the rows and 90% of the bytes. |
| Ask the state machine what it keeps | It counts journals and changes, but not tuples or indexes, and a follower has no machine. |
| Look up the size of each deleted value | A read for each write, and a count that must survive restarts and compactions. |
| **Count deletions in tables, and sample the blob files** | Chosen. It needs nothing but the files, and finds overwritten values too. |

`Garbage` draws 64 bytes of the blob files, evenly. Every key begins with the state's random generation, so a search backwards finds the record that has the byte. A record is dead if its key is gone, or has a value of another length.
A state is compacted when half of it is dead, and at least 4 MB. So a compaction rewrites no more than it frees.

It asks for room only for what is alive, and may use half of the disk's slack. Asking for the whole state, as after a split, would have kept a full disk full.

In the run above, the state fell below a fifth of its size, to 65 MB, within a minute of the purge.

What these compactions do to the p99 under a steady purge is not measured.

**What it misses.** Rows in tables are taken to be of one size. If rows just under 3 KB die among many more tiny ones, the estimate is low, and their room waits for RocksDB's own compactions.

## Scans

| Option | Why not |
| --- | --- |
| Compact once scans have wasted as much time as that takes | A state is compacted whole, so on a large one the lane would lose minutes first. |
| Write a range deletion over the run | It makes every lookup dearer, and a mistake would lose data. |
| A head for each table, as queues have | One row that stays defeats it. |
| **Remember the ranges that a scan has found empty** | Chosen. It is one place for all tables, and stores nothing. |

An iterator gives up after 128 deleted rows in a row. The scan then jumps to the end of a range in `EmptyRanges`, or crosses the run once and records it. A put splits the range that it falls into.
Across 49,998 deleted rows, the first scan steps over all of them, and each later one over fewer than 500 (`DeletedRowsTest`). A new leader pays once again. Backups and copies read snapshots, and still step over every deleted row that no compaction has removed.

## Buckets with versioning

There a deletion only hides an object, so the archive's retention freed nothing. `S3Store` now lists and deletes the versions, if the deletion's answer shows that the bucket has them.
An owner who wants versions kept, as with Object Lock, withholds that right, and the node warns once. Versions that an earlier release left, or a crash between the two steps, need a lifecycle rule. It was tried on SeaweedFS, and not on Amazon's service.
