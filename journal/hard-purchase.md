# The hard purchase

**Problem.** The usual benchmark's approval comes after a second, so its purchase is never parked, evicted or replayed. The hard purchase has its approval after 60 s, 3 to 18 suppliers, up to three lines, quotes of 2 KB, TLS, and calls over HTTP/1.1.
The targets were twice the rate of `804cb734` within a p99 of 50 ms, and 64 shards within a tenth of 9.

**Neither target is shown.** Our one comparison ran on a starved host, where no build held 50 ms at any rate that we tried. It does show that the new build's ack is the quicker one.

## The command

```sh
NEW/journal/experiments/hard-purchase/compare 9:1000 64:1000    # in either checkout, on 32 cores
```

Each argument is a cluster's shards and rate. [The script](experiments/hard-purchase/compare) runs the checkout's own `bench`, which has the same options and traffic in both builds, and takes all figures from the history and from `/proc`.
A run takes a little over three minutes, since the first approval and the last each take one. With `--unchecked` it ends with its window, and the checker does not run.

**A wrong guess that cost two runs:** `--warm-up` counts from the first approval, and not from the first start. `loads hard` of [the earlier scripts](experiments/machine-code) therefore takes over four minutes.

## What it pays

One profile by async-profiler, of three nodes with nine shards on 12 cores of a busy machine, at 1,400 a second and before this page's changes. Approvals came after 35 s, which is late enough for an eviction.
A purchase took 6.6 ms: 4.9 on the lanes, and 0.3 of the rest in the compilers and in making huge pages. The usual purchase was not profiled at that rate, at which batches are smaller than in its own figures.
The floors are estimates, at 3 GB/s for a copy that misses the cache, and 5 µs for a system call on a socket.

| What is new or larger in the hard purchase | µs | Floor | How that was counted |
| --- | --- | --- | --- |
| Reading the record at the approval: lookup 90, parsing 37, objects 35 | 170 | 40 | One lookup and 3 KB |
| Reading the pack of quotes | 140 | 25 | One lookup, and two copies of 21 KB |
| Opening the run, and replaying it | about 300 | 100 | The interpreter alone, with warm caches |
| The append after 2 s, and the second write of the record | about 80 | 40 | One append, in the entry of the last quotes |
| TLS, between nodes and to clients | about 330 | 85 | Measured: the time in AES-GCM itself |
| Calls over HTTP/1.1: writing 225, reading about 120 | 345 | 120 | Twelve writes and twelve reads. On loopback a write also pays for the receiver's TCP |
| Flushing on three replicas | 325 | 60 | Three times: one copy, one checksum and one write of 25 KB |
| Compacting | 227 | 60 | Only the tables need it |
| Writing to the memtables, and encoding the logs | 240 | 70 | Three copies of the quotes on each replica |
| Young collections | 283 | 100 | Only the clients' long polls need survive |
| Looking through the long polls for overdue requests | 23 | 0 | |

**So these parts take about 2.5 ms, over a floor of 0.7, and the largest is 5% of a purchase.** The usual purchase pays a share of the rows on calls, storage and collections too. Indexing did not show. RocksDB's portable build computes CRC32C without the CPU's instruction, at under 1 GB/s, which is about 270 µs of the rows above.

With 64 shards, and with the first two steps below, the lanes took 5.2 ms. The log's threads took 508 µs for 331, the writes to the state 204 for 132, and the replicas' ticks and saves 141 for 64. Raft's messages had about 70 more.
No compaction fell into that window. So shards cost this purchase far less than they cost [the usual one](fuller-turns.md#one-stream-for-many-shards), since most of its work is for bytes and calls.

## The steps

| Step | What was seen |
| --- | --- |
| 1. A key is looked up once. `keyMayExist` came first, and then `get` | In a loop on warm caches, a present key takes 2.3 µs for 4.3, and an absent one 0.65 for 0.52. **Wrong guess: that a load would gain 90 µs.** The second lookup had found everything in the cache, and the profiles show at most 25 |
| 2. A run parks at once where others have waited in vain (`UnparkedRuns`) | On one node at 200 a second under G1, the collector took 113 µs for 198. That is one run each, and the second also had the checkpoints below |
| 3. The sample of runs that are kept against the odds is sixteen at a time, for one in sixteen (`HitRates`) | By counting: 48 runs on a node for 875, of about 50 KB each. Not timed by itself |
| 4. Large blob files are left alone, and compactions are spread out (`CompactionSettings`) | Moving blobs had been 66 of a compaction's 106 µs on one node. Not timed by itself |

**Together they save 14.5% ±2.7 of the CPU**, in one run of [the yardstick](yardstick.md) against `a3a5c52e2`. The lanes took 6.0% ±0.9 less, and the rate rose by 14% ±2. Every purchase that ended committed.
The yardstick has no TLS, calls over HTTP/2, and saturated clusters. The new side also had that hour's changes to back-pressure. Steps 2 and 3 act on the collector's column, and step 4 on RocksDB's.

```sh
./fermata yardstick ../before --warm-up 100 --windows 16 --approval-ms 35000 --suppliers 3-18 --lines 3 --terms-bytes 2048
```

| µs a purchase | All | Lanes | The log | RocksDB | The collector | Purchases a second | Mean wait for the ack, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 3,521 | 2,006 | 276 | 745 | 398 | 744 | 123 |
| After | 3,017 | 1,887 | 269 | 546 | 231 | 848 | 115 |

The states were under three minutes old. An older one has fewer full merges, so step 4 probably gains less there.

**Parking.** A wait is told from another by its type, its number of appends, and how many answers it awaits. So a purchase still puts off its append while quotes are out, and makes it once only the approver is left.

**Blobs.** A usual compaction moved the live values of the oldest quarter of the blob files. Journals are kept for a day, so nearly all were alive. And it did not bound the number of files in a large state, whose full merges come ever more seldom.
It still merges files that are under 4 MB on average, as a quiet shard's are. Dead values are [the compactor's job](deleted-data.md), as before. The price is more blob files in a large, busy state: up to one for each flush.

**Spreading.** In one run at 1,000 a second, on a busy machine and with steps 1 and 2, the ack's p50 was 10 ms and its p99 48. Most seconds had a p99 of 15 to 24 ms, and those with a young collection 27 to 32.
Three had 50 to 83. The first came just after a collection, and the other two with a burst of writes to the disk. Such bursts came about every 22 s, and each state reaches its sixth file after 25. That suggests compactions, and does not prove it.

## What lost

**[A checkpoint at each park](experiments/hard-purchase/checkpoint-at-park.patch)**, to spare the replay. On one node the program's steps fell from 507 to 269 µs, but saving took 207 and restoring 232. So even the ack gains nothing.

| Not built | Why not |
| --- | --- |
| Diffs that point into the log, so that quotes reach a follower once | It saves a third of the bytes between nodes, but about 3% of the CPU. A store's values do not know where they came from |
| A native TLS library | At most 250 µs, for a native dependency on each platform |
| Dropping a parked workflow from its home's cache at once | Only the worker knows that the wait is long. The gain is about 30 µs, and a wrong guess costs 80 |
| Keeping all runs | 84,000 runs are 4 GB, and [keeping one costs more than replaying it](data-path.md#the-decisions) |

## Against the last release

`804cb734` and the new build, with all four steps, took turns on 32 virtual cores. Each run had two clusters at once, with `compare --unchecked --warm-up 15 --duration 10`. **So the checker did not run.** No purchase that ended was aborted.
**The CPUs waited 528, 168 and 263 s for their host in the old build's runs of 110 s, and 392, 287 and 252 s in the new one's.** The times are therefore far too long, and only the third pair met a like host.

| Shards, and a second | Build | Run | Ack p50 / p99 ms | Acks a second | CPU ms | Refused |
| --- | --- | --- | --- | --- | --- | --- |
| 9; 1,000 | Old | 1; 2; 3 | 92 / 611; 51 / 189; 793 / over 3,000 | 896; 998; 826 | 10.9; 9.9; 10.7 | 1,037; 0; 0 |
| | New | 1; 2; 3 | 24 / 105; 31 / 128; 27 / 195 | 734; 984; 997 | 10.8; 8.2; 7.4 | 2,609; 209; 11 |
| 64; 1,000 | Old | 3 | 938 / 4,051 | 766 | 12.3 | 0 |
| | New | 1; 3 | 24 / 101; 46 / 126 | 509; 1,022 | 15.8; 8.2 | 4,982; 0 |
| 9; 500 | Old | 1 | 25 / 344 | 501 | 13.7 | 33 |
| 9; 700 | Old | 2 | 22 / 139 | 694 | 12.2 | 0 |
| 9; 1,400 | New | 2 | 55 / 182 | 1,232 | 7.5 | 1,539 |

The refused are those of the window, and those whose approval would have been due in it. Those were offered 15 to 25 s after the load began, to nodes that were still cold. The new build refused more, and its first run had far fewer acks to serve, so that run says little.

- **The ack does not wait longer than in `804cb734`.** Its median at 1,000 a second was lower in each pair. [The earlier finding](data-path.md#with-the-approval-after-a-minute) came from a saturated closed loop.
- With 64 shards a purchase took 11% more CPU than with 9 beside it, in the one run in which both served their load. Its median was 46 ms for 27, and its p99 126 for 195.

## What stands in the way

At 1,400 a second the lanes are three quarters busy, and the other threads fill most of the three spare cores. The extra work is in a dozen parts of 2 to 5% each. The rest is [the usual purchase's](machine-code.md#what-stands-in-the-way), in smaller batches.
Each quote is also written to disk twice on each replica, in the log and in a blob. Only a store that leaves large values in the log would end that.
