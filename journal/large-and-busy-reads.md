# Large reads, and reads of busy keys

## A month of a million orders

[report.py](experiments/space/report.py) puts a million orders of 10,000 uneven buyers on one node with 12 shards and three cores, and reads the twelfth that is of one month. That took 10.5 and 10.2 s.
Shards were read one after another, each tuple of a small channel was fetched by a lookup of its own, and its whole tree was built to test one field.

| Build | A month, s |
| --- | --- |
| With all four changes, in three runs | **1.3 to 2.0** |
| With all four, in the run of the rows below | 1.7, 1.8 |
| Without shards that scan side by side (`PageRead`) | 2.9, 2.7 |
| Without one scan in place of lookups (`IndexedContents.fewNames`) | 3.4, 3.7 |
| Without parsing only the fields that are tested (`Json.parseOnly`) | 2.5, 2.6 |
| Without listing keys in batches that double (`PageBuilder`) | 2.0, 2.2 |

The machine was busy. The first read after a restart is left out: it took 3.1 s with all four. All orders took 3.7 and 4.3 s, for 9.9. The feed gave a million changes in 3.8 to 4.8 s, and was left alone.
A month now costs about 4 µs a tuple on each of three lanes. The floor is RocksDB's bare scan, which was not timed.

- Shards go side by side only once a shard has ended a page for its slice and not for its limit. So small reads keep their order, which was never promised but is pleasant.
  The cursor already had a list of ranges, for splits.
- A scan by name steps over tombstones, which is why small channels used their list of ages. A channel now counts the tuples that have left it, and is scanned while those are the fewer.
  One from an earlier release has no such count, and keeps its lookups. We first measured on such data, and got 3.5 s.
- A range that is too wide for its index read 8,192 entries of it for each slice of 512 tuples. Only a read's first page does now. For 9,000 of 30,000 tuples the store took 574,000 steps, and now under 60,000 (`SnapshotsTest`).
  Pages by age, for an ordinary workflow's match and for a count, still pay that.

## A busy key

A small read costs 35 µs on a node of its own, of which 9 are the socket's write and 10 are the snapshot's, the router's and the space's. So its time is waiting. It waited for its confirmation, then for all holds that existed by then,
and for each of those until its settle had been written.

[HotReads.java](experiments/space/HotReads.java) has 500 commits a second on one key, in virtual time, with 1 to 3 ms for each write, confirmation and position.

| | Mean, ms | Longest |
| --- | --- | --- |
| Before | 9.7 | 14 |
| It waits only for the holds that existed when it arrived | 7.6 | 12 |
| It adds a commit's deltas itself, as soon as the decision has come | 7.4 | 11 |
| Both | **5.6** | 9 |

This was not timed on real nodes.

**A wrong guess:** the first version believed an abort at once too. But a home presumes an abort for what it has forgotten. A deposed leader could ask about a commit that its successor had settled, and serve a confirmed read without it.
The settle's write had been what stopped that. Reading the code found it before it was used, and `DecidedHoldsTest` holds the rule.
