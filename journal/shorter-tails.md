# Shorter tails

**Problem.** The sustained rate is decided by a p99 of 50 ms, and the cores were not yet full where that was passed. So we asked what
the slowest purchases wait for.

Figures are for three nodes on 12 cores of a 32-vCPU Xeon virtual machine that was **busy on its other cores**, with 12 shards and
3,300 purchases a second. Two runs of the same code differ there by more than most steps gain. So where we could, one cluster switched
between settings every second or two, several times over. These runs did not go through the checker.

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
that can starve nobody (`Urgency`). A collector that yields to everyone would stop when it is needed most, and pinning is wrong wherever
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
