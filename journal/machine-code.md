# The machine code, the collector and the log's index

**Problem.** The target is half of `804cb734`'s CPU for a purchase. The profile is flat, and [trimming single objects gave nothing](data-path.md). So we looked for changes that act on all code at once.

**The target is missed.** No flag of the JVM won. What did win is running the same kind of work together, by releasing a busy node's starts in groups. The log's index became flatter, which helps the collector where there are many shards.

## Why everything is cold

[Prefetch.java](experiments/machine-code/Prefetch.java) follows pointers through a working set while it allocates. On our virtual AMD EPYC cores, with the other cores busy, a step takes 14 to 30 ns in 600 KB and **50 to 170 ns in 3 MB**.
So the third-level cache, which other tenants share, is nearly no cache. A lane has its 1 MB of second-level cache, and then memory.

The lanes' code does not fit into that. In 6 s of `perf` on the [yardstick](yardstick.md), 68,000 samples in compiled code fell into 3,006 methods of 7.4 MB, on 15,000 different cache lines (1 MB) and 2,528 pages. Samples see only a part of the lines that run.
The first 24 bytes of a line have 49% of the samples, where an even spread gives 38%. We read that excess, a fifth of the samples, as waiting for instructions. The machine has no hardware counters, so this is inferred.

These suspects were cleared by the same profile:

| Suspect | Found |
| --- | --- |
| Code from C1, or interpreted, 45 s after the start, at a third of the usual thresholds | 0.6% of all CPU |
| The compiled code on small pages | It is on huge pages already |
| Netty's buffers, with all their checks | 1.8%. Leak detection is off already |
| Hash maps and sets on the lanes | 7%, from over 40 callers. The largest has 0.5% |
| Streams | 1.6%. The largest caller has 0.2% |
| Colliding hash codes | No sample in a tree node |

## Flags

[The scripts](experiments/machine-code) run saturated clusters side by side. In the first column five clusters swapped two cores each. In the second, two clusters shared three cores. All figures are of the lanes' CPU, from one run each, and the machine was busy.

| Flags | Five clusters | Pairs |
| --- | --- | --- |
| More inlining, 200/1800 for 100/1000 | +9.4% | |
| Less inlining, 50/700 | | +7.6% |
| No unrolling, unswitching or other work on loops | +0.5% | |
| No support for virtual threads, no shared archive of classes, tighter alignment of loops | −1.0% | |
| Netty's pooled allocator, no check that buffers are live, and more prefetching for allocation | +12.2% | |
| No prefetching for allocation | | −4.0%, and then +0.1% |
| That, with the rows on loops and virtual threads | | −0.8% |
| The same build on both sides | | +1.0% |

**Wrong guess: that prefetching for allocation is worth removing.** The +12% and the first −4% both pointed that way, and the repeat showed nothing. The two clusters with +9% and +12% had also been the slowest to warm up, so a part of those figures may be unfinished compiling.

Not run again: other collectors, which [lost twice](jvm.md), and compact headers, which [corrupt arrays](jvm.md#compact-headers-are-off) on this JDK.

## Starts in groups

At 4,000 purchases a second a lane gets one every 2 ms. So sorting a turn's tasks by their kind cannot help: a turn seldom has two of a kind. But 60% of a purchase's work comes before its approval, and nobody counts milliseconds there.
If starts are held until a common tick, each stage of that work runs on a batch. We tried it first in the driver, which held its submissions and left the approvals' times alone. One cluster of three single lanes shared three cores with the driver, and the periods took turns.

| Starts leave | 650 a second, five windows each: lanes' CPU | Ack p50 / p99 ms | 850 a second, six windows each: lanes' CPU | Ack p50 / p99 ms |
| --- | --- | --- | --- | --- |
| At once | | 17 / 81 | | 18 / 68 |
| Every 12 ms | +1.6% | 20 / 76 | | |
| Every 25 or 30 ms | −5.2% | 12 / 67 | −5.3% | 12 / 48 |
| Every 50 ms | | | −9.3% | 9 / 40 |
| Every 100 ms | | | −11.2% | 12 / 80 |

The standard errors of the CPU are 2.6 and 4 points. The saving shows only in part as CPU, since lanes with time to spare take more and smaller turns: syncs rose from 3.4 to 4.3 a purchase at 50 ms. The rest shows as a shorter wait.
**The price is half a period on each start.** The study of costs had found nothing for this in a closed loop, where starts come in batches anyway. [The product's version](start-groups.md) has the figures of real nodes.

## The collector

A young collection takes 0.4 to 0.9 s of one thread, and the slowest acks fall into those times. It marks and copies 75 to 110 MB in over a million objects, at a cache miss or two for each. Most belong to purchases that wait for their approval.
Its period follows the allocation of 430 KB a purchase, and that is flat too. The four largest sites are the frames that peers send (7.9%), their parsing (4.9%), envelopes (3.3%) and entries (2.8%).

One group of objects could go. The log's index had three for each entry: a location, its key and a node of a `TreeMap`. With seven shards a lane, for one, the collector's threads took 1.7 times as much for a purchase, and the index five times as much.
Now a segment has its records in columns of primitives (`SegmentRecords`), and the tree has leaves of 64 (`LiveRecords`). By the sizes of those arrays an entry takes about 60 bytes for 200.
In the same change, the cache of recent entries stopped shifting its whole list for each entry, which had been 0.3% of that profile.

| 21 shards on three lanes, µs a purchase | All | Lanes | The log's thread | The collector |
| --- | --- | --- | --- | --- |
| Before; after. One pair, 18 windows | 3,727; 3,636 | 2,453; 2,490 | 540; 536 | 289; 189 |
| The new code on both sides, 10 windows | 3,586; 3,557 | 2,495; 2,511 | 532; 528 | 201; 160 |

So the collector probably gains, by less than the first row says, and the total of −3% ±2.6 is not proven. **Wrong guess: that the log's thread would gain too.** The change costs nothing in a cold start, and no stored byte changes.

## Not built

| Idea | Why not |
| --- | --- |
| `O_DSYNC` or `io_uring` for the log | The log has direct I/O and overwrites old segments already. A sync is a write and a flush, and our virtual disks have no forced unit access, so both stay trips to the device. One system call would be saved, and [an earlier trial](waking-less.md#syncs-without-metadata) showed no gain. |
| A filter of all keys in front of RocksDB | Lookups are 3% of the CPU, and 5% for the hard purchase, where half find their key. A filter that is complete needs a scan at each start and memory for every key. With a bound it would help only small states. |
| Moving fewer blobs in compactions | 0.7% of the profile. Moving them is also what bounds the number of small files. |
| A native TLS library | Unwrapping is about 1% of the hard purchase, on one node, which has no links to peers. |

## The other loads

**The hard purchase**, on one node with approvals after 12 s, is as flat as the usual one. The collector has 10%, and relocating objects on the lanes 2%. Sending calls over HTTP/1.1 has 4.6%, and RocksDB's lookups 4.7%.

**An idle cluster** of nine lanes used 170 ms of CPU a second, besides its compilers: 147 on the lanes, for 960 wake-ups, and 14 in ZGC's director. Over a third of the lanes' time is in the kernel, and over a third in their timers.
The largest single item is `Leadership.turnToTheStore`, with 5%. We changed nothing there.

## Against the last release

`804cb734` and `012b849d9` took turns on 32 virtual cores, with `loads usual` of [the scripts](experiments/machine-code). The new build has the whole round's work, and not only this page's. It lacks a later change to the limit on starts.
**The CPUs waited 5, 178 and 150 s for their host in the old build's runs, and 2, 66 and 20 s in the new one's. So only the first pair is fair.** Every promise held.

| A second | Build | Ack p50 / p99 ms | First call p50 / p99 ms | CPU ms a purchase | Refused |
| --- | --- | --- | --- | --- | --- |
| 4,000 | Old | 21 / 64; 116 / 930; 43 / 149 | 25 / 96; 212 / 1,811; 60 / 286 | 2.55; 2.48; 2.55 | 0 |
| | New | 10 / 43; 11 / 44; 12 / 28 | 42 / 85; 44 / 83; 42 / 73 | 2.01; 2.15; 2.12 | 0 |
| 5,000 | Old | 50 / 122; 66 / 158; 85 / 241 | 63 / 481; 86 / 594; 155 / 1,081 | 2.14; 2.06; 2.14 | 0 |
| | New | 25 / 77; 43 / 298; 21 / 98 | 57 / 316; 81 / 1,221; 60 / 501 | 2.02; 2.04; 1.98 | 0 |
| 6,000 | Old | 60 / 118; 100 / 2,845; 142 / 3,985 | 90 / 444; 341 / 3,746; 745 / 4,870 | 1.79; 1.87; 2.15 | 0; 0; 4,622 |
| | New | 37 / 99; 77 / 1,774; 45 / 97 | 71 / 809; 287 / 2,685; 76 / 519 | 1.72; 1.96; 1.79 | 0; 3,948; 0 |
| 25 | Old | 3.6 / 6.3; 4.8 / 7.2; 3.8 / 5.0 | 3.3 / 5.2; 4.4 / 7.6; 3.5 / 6.1 | 17.7; 23.3; 18.3 | 0 |
| | New | 3.8 / 5.9; 4.0 / 6.1; 3.4 / 5.5 | 3.2 / 4.5; 3.5 / 8.0; 3.1 / 5.4 | 17.8; 18.6; 16.3 | 0 |

So a purchase costs 17% less at 4,000 a second, about 5% less at 5,000, and the same at a light load.

**At one purchase a second, the new build used more: 0.40, 0.38 and 0.39 cores, for 0.25, 0.27 and 0.27.** That window came just after the one at 25 a second, which shows no difference. We did not find the cause.
Two suspects are the estimate of garbage, which runs every 20 s, and the return of a larger heap to the system.

**Not measured:** the hard purchase and 64 shards against `804cb734`. `loads hard` does both, in about three minutes a run, and has only been tried at a tiny rate.
So it is still open why the hard purchase's ack [waited longer](data-path.md#with-the-approval-after-a-minute). Our guess is that closed loop, in which the quicker build takes more approvals while saturated. An open loop at one rate would tell.
The runs that `turn` describes, of eight clusters on a quiet machine, were not made either.

The manual's earlier table had 4,729, 3,783 and 3,384 a second as the most that three searches sustained within 50 ms, at 2.1, 2.4 and 2.8 ms of CPU. At 2,000 a second it had a p50 of 5.4 to 6.6 ms, a p99 of 11 to 16, and 3.3 to 3.7 ms of CPU.

## What stands in the way

A purchase runs more code than a core's cache holds, and comes back to its lane a dozen times, each time cold. Only batches share that cost: the same build needs 2.4 ms a purchase at 4,000 a second and 1.4 at 8,000.
Groups give batches to the work before the approval. The work after it must not wait, and so cannot have them at a rate at which the lanes have slack. Halving the CPU at 4,000 a second would take a purchase that runs about half as much code.
