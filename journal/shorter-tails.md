# Shorter tails

**Problem.** The sustained rate is decided by a p99 of 50 ms, and the cores were not yet full where that was passed. So we asked what
the slowest purchases wait for.

**Together the steps below took the p99 at 4,500 a second from 92 ms or more to 47 or less.** That is little slack, and the CPU fell by
only 7%. Commits `c18f0e2` and `5f24f6b` ran in turn on a 32-vCPU AMD EPYC virtual machine that ran nothing else. These are all the runs, in
their order. Nothing was refused in a measured window, and every promise held.

```sh
./fermata bench --rate 4500 --shards 12 --warm-up 40 --duration 12 --server-cores 0-11 --driver-cores 12-31
```

| In milliseconds | Answer-to-ack p50 / p99 / p99.9 | Submit-to-first-call p50 / p99 | CPU a purchase |
| --- | --- | --- | --- |
| Before, as the machine's first run | 37.2 / 725 / 805 | 32.5 / 852 | 2.15 |
| After | 21.4 / 46.1 / 63.5 | 20.9 / 46.9 | 1.80 |
| Before | 24.8 / 155 / 227 | 24.9 / 160 | 1.84 |
| After | 20.4 / 41.8 / 52.9 | 20.0 / 41.8 | 1.74 |
| Before | 24.6 / 91.7 / 153 | 24.4 / 104 | 1.92 |
| After | 24.0 / 47.0 / 77.9 | 24.3 / 46.4 | 1.78 |

Only the old code met [fresh memory](jvm.md#fresh-memory) there, and the new code touches more of it. An earlier attempt at this comparison
gave no figures, since we had allowed each run too little time.

The other figures are for three nodes on 12 cores of a 32-vCPU Xeon virtual machine that was **busy on its other cores**, with 12 shards and
3,300 purchases a second. Two runs of the same code differ there by more than most steps gain. So where we could, one cluster switched
between settings every second or two, several times over. Those runs did not go through the checker, unless we say so.

## Who gets a core

The thread that syncs the log works for a fraction of a millisecond, and every commit waits for it twice. The three of them ran for
0.55 s a second, and spent as long again waiting for a core. Linux lets any thread ask for a short time slice, and then gives it a core
as soon as it wakes. Each row is 6 s of one run.

| | p50 / p90 / p99 ms | The logs wait for a core, s a second | The lanes |
| --- | --- | --- | --- |
| First run: as it was | 38 / 69 / 133 | 0.54 | 1.16 |
| The collector, compilers and RocksDB at nice 10 | 37 / 58 / 169 | 0.44 | 0.79 |
| The same under `SCHED_IDLE` | 39 / 61 / 82 | 0.56 | 0.68 |
| That, with each lane pinned to a core | 33 / 45 / 60 | 0.57 | 0.41 |
| Short slices for logs and lanes, long ones for the rest | 35 / 49 / 70 | 0.23 | 0.82 |
| Second run: as it was | 42 / 72 / 119 | 0.60 | 1.20 |
| **A short slice for the log alone** | 35 / 50 / 67 | 0.21 | 0.79 |
| For the lanes too | 35 / 51 / 71 | 0.20 | 0.85 |
| That, with long ones and nice 10 for the rest | 42 / 60 / 84 | 0.33 | 1.30 |
| That, with each lane pinned | 36 / 49 / 68 | 0.41 | 0.57 |

"As it was" came first in each run, and its first turn was the worst, so trust the waits for a core more than the percentiles. We took the one
that can starve nobody (`SchedulerHint`). A collector that yields to everyone would stop when it is needed most, and pinning is wrong wherever
anything else runs. Pinning saved no CPU either, so it is not migration that keeps the code cold.

## The order within a turn

A commit waits for two rounds of replication and for what is left of the round before each. A round took 6.3 ms, though a sync took
about 0.5. The rest was waiting for lanes, and some of that bought nothing:

- A leader cut its entry in the middle of a turn and sent it at the end. What was proposed in between waited for a whole round. It is
  now cut last (`Loop.late`), and so is a request for positions.
- A follower's disk got an entry only when the lane had read all its other sockets. It now gets it at once.
- A packet for another lane waited for the end of the sender's turn. It now goes at once, and the receiver takes all that have gathered.

| One run, 6 s each | Mean round, ms | CPU ms a purchase |
| --- | --- | --- |
| As it was | 6.27 | 2.87 |
| Entries cut last | 5.92 | 2.84 |
| And the disk at once | 5.89 | 2.92 |
| **And packets at once** | 5.55 | 2.86 |
| That, and writing at the start of a turn too | 5.55 | 3.02 |
| That, and turns cut after 0.4 ms | 5.67 | 2.95 |
| That, and the log resting half as long | 5.08 | 2.94 |
| That, and lanes that never rest | 4.70 | 2.96 |

The p99s of this run were between 87 and 221 ms in no order, and say nothing. **Wrong guess:** that one turn after another, with no look
at the sockets between, made the tail. Allowing only one cut the turns from 14,200 a second to 10,000, saved no CPU (2.51 ms both), and
took the p99 from 55 to 61 ms.

## Saves

Three quarters of a save was encoding workflows, mostly ones that had left the cache. A workflow is now written when it finishes, or
once it has been quiet for 50 ms of shard time, and that at most once between two saves. A save then holds its lane for 1.7 ms on
average. It had been about 3 at 2,000 a second on a faster machine; we have no pair on this one. The total work is the same.

## The collector

Lined up with ZGC's log, the p90 rose by a quarter for some 300 ms at each collection, though the pauses are 0.1 ms. With a soft limit of
1,280 MB each node collected every 1.5 s, so one of the three nearly always was. At 4,200 a second collections took 24% of the CPU, and the
cluster fell behind. The limit is now 512 MB for each core, from 1,280 MB to 3 GB, and followers read appends and diffs where they lie in
the frame. The collectors went from 0.5 to 1.0 cores to 0.15 to 0.5. **The price is memory:** 2.5 GB resident under this load, for 1.7.

## The disk

The three nodes dirtied 354 MB a second, for some 120 MB of entries and saves (judged by a profile of allocations). Each lane forced its own flush of the state, a memtable lasted
under a second, and the log was compacted while most of it was still needed. Now the lanes share one flush in 5 s, the state's memtable has
64 MB, so that more records die in it, and the log gathers 40 files. That gave 238 MB a second, and RocksDB's threads fell from 7.4% of the
CPU to 4.6%. The price is up to 144 MB more of memtables, and about 400 MB more of log on the disk.

## Large answers

Quotes of 4 KB are 40 KB a purchase. On the busy machine, after all of the above:

| Rate | p50 / p99 ms | CPU ms a purchase | MB dirtied a second | Checked |
| --- | --- | --- | --- | --- |
| 1,300 | 26 / 131 | 6.35 | 530 | no |
| 1,300, with long frames gathered in pieces | 27 / 75 | 6.50 | 525 | yes |
| 900, the same | 15 / 153 | 8.21 | 421 | yes |

Nothing was refused, but **no run kept the p99 within 50 ms**, so we still cannot name a sustained rate. The one at 900 was within it in
17 of its 20 seconds, and had one delay of 250 ms. Gathering long frames in pieces halved their share of the profile, from 6.3% to 3.1%, which
did not show in the total.

Write amplification is only a part of it. A node dirties about 135 KB for those 40: the log, the log's tables, and a record that
holds its answers and is written both while it waits and when it ends. Storage's threads take a quarter of the CPU, where they take a fifth
with small answers. Much of the rest is copying, spread over sockets, frames, seals and diffs. Keeping large answers under keys of their own would
save one of the copies on disk, but needs a new format. Not built.

## What is left

At 4,200 a second on the busy machine (2.2 ms a purchase, p50 31 and p99 83 ms), by why the work is done:

| Share | Why |
| --- | --- |
| 21% | Storage's threads: RocksDB's own 10, the log 6, writing the state 3.5, diffs 1.5 |
| 16% | Sockets, frames and the event loop |
| 15% | Applying commands and saving, with the reads that this takes |
| 14% | The program, its interpreter, and JSON |
| 13% | Routing, and the leaders' and workers' bookkeeping |
| 7% | Encoding and decoding messages |
| 7% | HTTP and the gateway |
| 4% | The collector's own threads |
| 4% | Raft |

We found no design that removes a whole row, so **1 ms is as far off as it was**. Weighed and not built:

- **Two entries in flight.** It would spare a commit the rest of two rounds, but double the entries, and cores are what is scarce there.
- **Saving every two seconds**, so that a waiting purchase is never written. That helps only workflows that wait for less, and lengthens every failover.
- **A log of our own.** It would save the log's tables, which we guess at 3% of the CPU, for a recovery of our own.

Two runs had a single delay of about 250 ms, which is enough to fail a trial. One fell within a collection on all three nodes. In the other we
watched every lane and log, and none stood still for 40 ms. We do not know the cause, or whether it is ours.
