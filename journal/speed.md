# Making a purchase cheap

**Problem.** The first version that worked cost 6.4 ms of CPU a purchase (at 500 a second on a busy machine: [baseline](baseline.md)), and at 2,000 a
second on 12 cores its answer-to-ack ran to many seconds. The floor is a tenth of the peers' CPU at ten times their rate.
Tuning got us about halfway (steps 1 to 4). The rest came from [doing less](#doing-less).
[The earlier runs](earlier-performance-runs.md) have the ratios of that time, and [docs/performance.md](../docs/performance.md) the present ones.

All figures are for three nodes on 12 cores of a quiet 32-vCPU AMD EPYC virtual machine, with every result checked.
Profiles (async-profiler) were taken on a busy Xeon, so only their proportions count.

## Step 1: overload that nobody saw

At 2,500 a second workflows waited 8 s while the loop looked punctual. It gave sockets all the time they wanted and
programs 2 ms a turn, so work piled up in the worker's own queue, where the sign of overload did not look. Now programs
share the loop's one queue, the probe for lag stands in it too, and only programs that have used up a slice wait apart.

The same commit let answers wait up to 8 ms for another command to share a write with (the worker has them already),
put records of over 384 bytes in blob files, dropped finished workflows from memory, and stopped the heap from shrinking.
We did not measure those apart. At 2,000 a second, alternately, with a second cluster on the other cores:

| | CPU ms a purchase | Answer-to-ack p99, ms |
| --- | --- | --- |
| Before (`5fd58b9`) | 10.7, 4.56, 3.76 | 32,080, 19,317, 12,460 |
| After (`afd6ab4`) | 3.58, 3.56, 3.21 | 372, 243, 125 |

## Step 2: compaction

Levelled compaction was 14% of a node's CPU even with blob files, since orders and reservations land all over the key
space and each flush overlaps the whole base level. With size tiers it was 2.3% (at 2,000 a second against 2,500, and a
minute into the run: it grows with the data). The price is up to three times the keys' size on disk.

## Step 3: answers that arrive together

They now share a request, a command and a wake. **No gain that we could measure**: the profile's share for applying
commands at the home did not fall. It is kept because it also means fewer packets to a worker on another node.

## Step 4: the tail

A save stopped its lane for as long as it took to write a second's records, and a commit passes through the lanes of
all three nodes. Saves now come every 250 ms; a record is written only when it has changed, so that adds few writes.

## Lanes and collectors

One run each, so differences under about a third mean nothing (see below).

| Rate | Saves | Shards | Lanes | Collector | CPU ms | p50 / p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| 2,500 | 1 s | 12 | 4 | G1 | 3.82 | 23 / 92 |
| 2,500 | 1 s | 12 | 4 | ZGC | 3.98 | 19 / 66 |
| 2,500 | 1 s | 12 | 4 | Shenandoah, generational | 3.89 | 17 / 85 |
| 2,500 | 1 s | 12 | 2 | G1, early tenuring, less inlining | 2.70 | 49 / 105 |
| 2,200 | 250 ms | 6 | 2 | ZGC | 3.15 | 41 / 87 |
| 2,200 | 250 ms | 6 | 4 | ZGC | 4.03 | 14 / 32 |
| 2,200 | 250 ms | 12 | 4 | ZGC | 4.34 | 14 / 33 |
| 2,200 | 250 ms | 6 | 2 | G1, early tenuring, 400 MB young | 12.1 | 10,535 / 19,759 |

Answer-to-ack comes before CPU, so the default is a lane a core and ZGC, which costs about a third more CPU than two
lanes. The last row is a collapse: most new work was refused, 9,591 keyed calls were sent again, and it did not recover
within the run, though every answer was right. [Overload](overload.md#the-collapse) has what we found later.

**At a moderate load we then spent more CPU than the baseline did.** At 1,000 a second, three alternating runs each, p99
fell from 46, 46 and 51 ms to 38, 21 and 29, and CPU rose from 5.6, 6.0 and 6.6 ms to 7.2, 7.4 and 7.3. The lanes and the
collector are the likely reason; the checks of packets and the metrics were added in between too.

## A gain that was not one

Three alternating runs each said that ZGC took p99 from 81, 131 and 136 ms to 64, 80 and 80, with no overlap. A profile
then showed G1's threads in the "ZGC" nodes: the flags were sized by the cores of the pinned driver, so **both sides had
run G1**. Identical systems had differed by 40%, outside each other's range. Three runs are too few for a p99.

## Where tuning ended

The profile was flat. At 2,000 a second with two lanes:

| Share | Where |
| --- | --- |
| 23% | Applying commands, on three replicas; a quarter of that is asking RocksDB for keys that are new |
| about 15% | HTTP: 12 calls, and 3 requests from clients |
| about 13% | RocksDB's own threads, and the log's fsync |
| 11% | Collecting garbage (G1 in this profile); a purchase allocates about 500 KB over the three nodes |
| 9% | The program and its interpreter |
| the rest | Sockets, wake-ups, Raft, routing and saves |

Two facts said where to look next.

- **Most of the CPU at a moderate rate is per turn, not per purchase.** With two lanes, 1,000 a second took 5.3 cores and
  2,000 took 7.1: the second thousand cost 1.7 ms each. The interpreter takes 60 µs alone and five times that in a node,
  presumably because every short turn starts with cold caches.
- **A commit waits for some twenty turns in a row**, on up to six lanes. So batching more makes each purchase cheaper and
  the wait longer in the same proportion, and tuning cannot win both.

## Doing less

So we looked for fewer turns, fewer replicas doing the work and fewer layers, and not for faster code. A profile with no
peak had misled us: sorted by *why* the work is done and not by method, two thirds of the applying was for followers that
nobody asks.

| Step | What it gained | How well we know |
| --- | --- | --- |
| [Followers take the leader's saves](followers-take-diffs.md) | Applying, saving and collecting fell from 36% of the CPU to 17% | Two profiles. Not timed alone. |
| [HTTP beneath the framework](http.md) | The exchanges alone fell from 0.54 to 0.23 ms. In a cluster the calls' half gained 4% | Three runs each, for the calls |
| [Guessed takes, and an early position](fewer-hops.md) | 14 turns for 24. At 3,400 a second, a third off the median and 6% off the CPU | Four runs each |
| [Resting between turns](waking-less.md) | 15 to 30% of the CPU at high load, for a longer median | One cluster, switching every two seconds |
| [Deleting files gently](waking-less.md#the-tail-was-deleting-files) | No more stalls of 30 to 90 ms every 13 s | Timing every sync |
| [Shorter tails](shorter-tails.md) | At 4,500 a second, a p99 of 42 to 47 ms for 92 or more, and 7% of the CPU | Three runs each, for all its steps together |
| [Less garbage in the interpreter](http.md) | 114 KB to 83 KB, and **no time** | |
| [Other collectors, huge pages, an AOT cache](jvm.md) | **Nothing** | |

The driver itself had been part of the tail: its own collector's pauses were counted as ours until it too got ZGC. So a p99
from before commit `59661e9` is too high, except in the comparisons with the peers, where it always had that collector.

## What is left

The aim of 1 ms is far off. At 2,600 a second, in the middle of the steps above, no method had over 2% of the CPU:

| Share | Where |
| --- | --- |
| 16% | The log's syncs, and RocksDB's own threads |
| 15% | The kernel, on the lanes: sockets and wake-ups |
| 13% | Applying and saving, on the leader |
| 12% | Routing, and the leaders' and workers' own bookkeeping |
| 11% | The program and its interpreter |
| 8% | Raft |
| 6% | Collecting garbage |
| the rest | HTTP, which has since been halved again, and frames between nodes |

The code runs several times slower in a node than alone, since each turn touches a little of everything. Going on would
take batches by stage, so that one piece of code runs for many purchases in a row, and those lengthen the wait.
