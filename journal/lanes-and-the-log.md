# Lanes, windows and the log

**Problem.** At 2,000 purchases a second an ack took 14 ms at the median and 25 ms at the p99, though a sync takes under half a millisecond.
Three nodes on 12 cores held about 3,000 a second within 50 ms. A skeleton with only the unavoidable work holds 12,000, at 0.46 ms each.

Figures are for three nodes on 12 cores of a quiet 32-vCPU AMD EPYC virtual machine, with every result checked. Windows are 5 or 6 s, after 28 s of load, so p99s are rough.
**A row with one figure is one run.** Equal runs differ by about 5% in CPU and by a third in p99.

## Seeing a step

Lanes use up the time that they are given, so a saving never showed in the total. [experiments/cost](experiments/cost) has two tools.
`one-thread` runs three nodes in virtual time, without HTTP, sockets and RocksDB. `profile` splits the real nodes' CPU and garbage by package. `fermata bench` now reports the bytes allocated.

At the start a purchase took 425 µs in one thread, and about 1,200 µs in the same code on real nodes. The profile is flat: no Java method had over 1% by itself, and the leaders were hash maps and queues.
We read that as cache misses, since a purchase's 500 KB of garbage is the size of a core's second-level cache. There are no hardware counters here to prove it.

## The window and the pipeline

One warm cluster with three lanes a node switched between these ([knobs.patch](experiments/cost/knobs.patch)).

| A second | Window for a turn, a sync, a settle | Pipelined | Save every | p50 / p99 ms | CPU ms | Syncs | Packets |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2,000 | Before, with four lanes: up to 1, 2, 12 ms | no | 250 ms | 14.1 / 26; 18.5 / 30 | 3.54; 3.79 | | |
| | none | no | 250 | 6.7 / 14.1 | 3.87 | 3.5 | 26 |
| | none | yes | 250 | 5.6 / 17.6; 5.5 / 13.4 | 3.98; 3.94 | 3.7 | 29 |
| | 0, 0, 4 | yes | 250 | 5.7 / 12.5 | 4.10 | 3.7 | 29 |
| | 0, 0, 4 | yes | 80 | 6.0 / 18.1 | 4.08 | 3.6 | 29 |
| | **0.25, 0.5, 4** | **yes** | **250** | 6.1 / 12.6 | 3.69 | 2.5 | 28 |
| 4,500 | 0, 0, 4 | yes | 250 | 42 / 75 | 2.36 | 1.0 | 13 |
| | **0.25, 0.5, 4** | **yes** | **250** | 48 / 105; 34 / 71 | 2.39; 2.36 | 0.8 | 12 |
| | 0.25, 0.5, 4 | no | 250 | 51 / 120 | 2.35 | 0.6 | 11 |
| | 0.5, 1, 12 | yes | 250 | 50 / 87 | 2.39 | 0.5 | 12 |
| | 0.25, 0.5, 4 | yes | 80 | 63 / 131 | 2.45 | 0.7 | 11 |

The first row is from another machine of that kind, where a third run had 28 / 118.

- **The long window was half of the median.** A quarter of a millisecond costs 0.5 ms, and saves 7% of the CPU. We kept the settles' 12 ms, which these runs cannot tell from 4.
- **Pipelining gains 1 ms** for a tenth more packets. The gap between entries is now a sixteenth of the commit time, so that long links do not fill the pipeline.
- **Wrong guess: that saves make the tail.** Three times as many, each shorter, were worse at both rates.

## Lanes and compaction

| Lanes a node | p50 / p99 ms and CPU ms at 2,000 | At 3,000 | At 4,500 |
| --- | --- | --- | --- |
| 2 | 8.2 / 28, 3.31 | 32 / 71, 2.57 | 62 / 533, 1.74 |
| **3** | 5.6 / 18, 3.98; 5.5 / 13, 3.94 | 11.5 / 35, 3.18; 11.6 / 42, 3.19 | 48 / 105, 2.39; 34 / 71, 2.36 |
| 4 | 6.2 / 17, 4.44 | 11.9 / 28, 3.38 | 39 / 92, 2.48 |
| 3, with compaction as it was | 5.7 / 30, 4.01 | 11.3 / 81, 3.15 | 46 / 99, 2.37 |

Three lanes save 5 to 11% of the CPU against four, and wait no longer. Taming compaction halved the p99 below saturation. That was four changes together, not timed apart:
one job, no Zstandard, a low priority, and short time slices for lanes. We left out the priority, because lanes ask RocksDB for its size, and would then wait for a lock whose holder gets no core.

**Not explained:** two lanes carry 4,500 a second for 1.74 ms, and three need 2.37, with batches of a similar size. We suspect that the virtual cores share physical ones.

## The JVM, again

| | CPU ms at 2,000, 3,000 and 6,000 | p99 ms | KB allocated at 6,000 |
| --- | --- | --- | --- |
| **ZGC**, twice | 3.80, 3.07, 1.82; 3.53, 3.03, 1.85 | 15, 28, 115; 13, 21, 140 | 512 |
| Netty's pooled allocator, and no recycler | 3.57, 3.06, 1.86 | 12, 23, 120 | 510 |
| Shenandoah | 3.58, 2.84, 1.82 | 20, 48, 131 | 421 |
| G1 | 3.52, 2.90, 1.76 | 28, 45, 152 | 418 |
| The JVM's own inlining, and earlier optimizing | 3.74, 3.20, 1.81 | 13, 90, 118 | 481 |

Nothing changed. ZGC's wide pointers are a fifth of the garbage, and it still has the best tail.

## Copies

Each byte of the log was copied eight times on the heap, and each byte of a save six times. These are from profiles on a crowded machine, in KB a purchase.

| Change | Gain |
| --- | --- |
| An entry is encoded by the log's thread, straight into its buffer (`Value.Sealed`) | About 26 |
| A follower passes slices of a diff to RocksDB | About 18 |
| The scrubber verifies a frame's checksum without decompressing it, in one buffer | 10 to 80, while it runs |
| Keys are split without a `ByteBuffer` | About 7 |

## Not built

| Idea | Why not |
| --- | --- |
| A wheel of timers | We had announced it. Netty's heap of timers then turned out to cost 12 µs a purchase. |
| `O_DSYNC` for a write and a sync | 127 to 139 µs against 128 to 148, and the same CPU, in three pairs. |
| A thinner Raft | MicroRaft and its adapter take 20 to 34 µs a purchase. It is not the limit. |
| No LZ4 in the log | It costs 36 µs off the lanes, and the log would be about three times as large. |
| Compressing once, at the leader | By the profile it would save the lanes about as much as it costs them. Not run. |
| Sending the sealed entry itself | It would save two of the five copies that are left. Every reader of entries would have to carry two forms. |

## All changes together

Against `c80dc072` with 12 shards, in turn, on two machines. Today's build had 9. Each cell is p50 / p99 in ms, and CPU ms. A star marks a run whose cores waited over 30 s in all for their host.

| Build | 2,000 a second | 3,000 | 3,600 | 4,800 | 5,400 or 5,800 |
| --- | --- | --- | --- | --- | --- |
| `c80dc072` | 15.3 / 25, 3.56 | 24 / 96, 3.19 | 28 / 51, 2.79 | | |
| `e0488460` | 5.5 / 12.5, 3.48 | 7.7 / 22, 2.91 | | 16 / 36, 2.10 | 31 / 88, 1.84 |
| `c80dc072` | 10.4 / 18, 3.29 | 21 / 35, 2.97 | 23 / 44, 2.54 | | |
| `e0488460` * | 9.2 / 20, 3.43 | 19 / 51, 2.77 | | 39 / 78, 2.01 | 67 / 186, 1.77 |
| `c80dc072` * | 15.9 / 26, 3.49 | 42 / 101, 2.98 | 36 / 97, 2.65 | | |
| `e0488460` * | 10.0 / 22, 3.36 | 12 / 31, 2.84 | | 34 / 95, 2.02 | 63 / 129, 1.76 |
| `c80dc072` * | 203 / 519, 3.67 | 25 / 68, 3.10 | 624 / 3,799, refusals | | |
| `22727206` * | 7.5 / 26, 4.00 | 77 / 209, 2.36 | | 35 / 115, 2.09 | 93 / 748, 1.81 |
| `c80dc072` * | 14.8 / 43, 3.49 | 31 / 106, 2.94 | 30 / 102, 2.58 | | |
| `22727206` | 5.4 / 12.8, 3.40 | 8.0 / 32, 2.83 | | 21 / 87, 2.07 | 40 / 145, 1.97 |
| `c80dc072` | 12.3 / 23, 3.41 | 21 / 45, 2.90 | 26 / 71, 2.67 | | |
| `22727206` | 6.2 / 14.7, 3.64 | 8.7 / 31, 2.99 | | 21 / 73, 2.16 | 48 / 126, 1.99 |

**The wait has halved, and the cost has hardly moved.** At equal rates the CPU is the same, since what the code saves goes into smaller batches. 4,800 a second, which is about 1.5 times the old limit,
stayed within 50 ms in one run of six. So even the first stage's targets are missed: 1.6 times the rate, 0.65 times the CPU, 12 ms and 400 KB. The skeleton is still 4.5 times cheaper.

**Wrong guess: that trimming each layer side by side would add up to a new path.** Each layer's garbage fell by a third to two thirds in one thread. Real nodes allocate far more than that harness,
through HTTP, frames and wide pointers. And no layer removed a command, a message or a saved key, which are what the layers below are paid for. What is left is of that kind:

1. Never write a young workflow. Each answer now reaches the followers twice, in the log and in a diff, and RocksDB three times.
2. Let settles ride on prepares, and log a purchase's twelve intents as one row.
3. Netty's HTTP/2 codec and buffers, which take about 230 µs for 15 exchanges.

These are single pairs at `043fbf97`, on a host that was somewhat short of CPUs. They can show a large loss, and no gain.

| | `c80dc072` | Now |
| --- | --- | --- |
| Quotes of 4 KB at 1,000 a second: p99 | 90 ms, on a starved host | 23 ms |
| HTTP/1.1 calls, two reads, three lines and 3 to 18 suppliers, at 1,500: p99 of acks; of reads | 47; 55 ms | 56; 50 ms |
| `hot-item`, scarce: settled; the others' p99 | 0.94 s; 113 ms | 0.80 s; 84 ms |
| `death-at-peak`, three silent deaths at 2,000: p99 of those affected; worst | 949; 1,267 ms | 889; 1,057 ms |
| A cold start at 1,000 a second: p99 in its first 5 s; about 25 s after the launch | starved | 1,745 ms; 16 ms |

Not run: the peers, `overload`, ten minutes with purging, and the AOT cache.

### Again, with messages, labels, participants and reservations in the build

c80dc072 and 6d91cd84 in turn, three runs each, on a quiet host. The later build also has even leads, `FrameWriter` and combining.

| A second | p50, old | New | p99, old | New | CPU ms, old | New |
| --- | --- | --- | --- | --- | --- | --- |
| 2,000 | 16.8, 13.4, 14.5 | 5.5, 6.2, 5.2 | 27, 22, 27 | 11.6, 15.3, 11.4 | 3.6, 3.4, 3.5 | 3.5, 3.8, 3.3 |
| 3,000 | 22, 22, 23 | 8.3, 7.7, 7.2 | 41, 52, 44 | 21, 19, 22 | 3.0, 3.0, 3.1 | 3.0, 2.9, 2.8 |
| 4,800 | 111, 73, 77 | 15, 21, 14 | 222, 156, 162 | 39, 54, 33 | 2.4, 2.4, 2.4 | 2.1, 2.2, 2.1 |

A purchase allocates 445 KB at 3,000 a second, as before, so the new features cost one that does not use them nothing that shows.
Three runs of e151b7d4 that warmed up at only 2,000 a second, for 25 s, had p99s of 17, 42 and 13 ms there.

Offered 14,000 a second, c80dc072 committed 5,000 to 5,500 with a p99 of 9 to 13 s and a median near 235 ms. 4ac78ce4 committed 6,900 to 7,300, with a p99 of 4 s and a median of 400 to 845 ms.

Deaths cost what they did. With two silent deaths at 2,000 a second (`death-at-peak --scale 0.2`), in turn, the affected purchases' p99 was 874, 918 and 833 ms on c80dc072, and 842, 1,020 and 910 ms on 2e6f145b. None was refused, and every promise held.
