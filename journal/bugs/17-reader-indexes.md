# A read token ended nodes, also after a restart

## How it showed

The outside review found it.

Reads that matched on fields with names of 1 MB filled the heap of every replica. After a restart, an ordinary read did it again.

## Cause

A read starts an index, whose path is stored in the channel's record, and records were cached by number and not by size. Reads also grew each index's cache of values,
and a pending build kept the whole pattern of its read.

## Fix

A path of over 1,024 characters gets no index. A shard's cache of channels is limited to 8 MiB of indexes and counters, and a read's build keeps only its field.

An overlong index that is already stored, or is in an old log, is replaced by an empty one with a short name as it is loaded. It keeps its place, since index entries are stored under that.
Its entries are deleted, and the record shrinks, at the channel's next change. Earlier versions read such a record rightly.

What is left: the limit is for each shard, and not yet for the node. An old record is read whole until its channel changes. During an upgrade, replicas of the two
versions that each apply the log themselves differ in such an index's entries, if tuples really have that field. A new index therefore first deletes whatever is in its place.

## Test

`ChannelMemoryTest`.

By hand, the earlier version was attacked until a node exited, with 1,540 such reads, and its data was then started with this one. No node exited. The first read and put
of all 200 keys took 25 s and several elections, since every old record is parsed once, and later ones 0.2 s.

## Cost

A match on an overlong path scans. A shard with thousands of busy indexed channels loads their records more often. No format changes.

## Review

A second reviewer matched on paths of 1,024 and 1,025 characters, also of wide ones, and on values of 900 kB, on three real nodes. Every answer had the right number of tuples, and no node exited. That run was too small to fill a heap.
