# Three nodes after the speed work

**Question.** The work on [packets](packets-on-many-nodes.md), [the write delay](write-delay.md) and the pacer was aimed at large clusters and at overload. Are three nodes on 12 cores any slower for it?

**Verdict.** They are no slower at 4,000 standard purchases a second, and the p99 of the ack and of a read is shorter there. The hard purchase, reads and lists take as long as before, or less.
**At 5,000 a second they are probably slower,** above all in the tails. A purchase also allocates 4% more memory. No run had a refusal in a measured window, an abort or a wrong result.

## Method

The old build is `3235b326`, and the new one is `49340b344`. Each was built with `./fermata build`. They ran alternately, old first, three times each and with fresh seeds. Every run is shown, and none came before these.
They had a virtual machine with 32 AMD EPYC cores and 128 GiB of memory to themselves. A difference counts only if the new build's middle run is outside the old build's range.

A run is one call of [`run`](experiments/three-nodes/run) with the old checkout, and takes five minutes. It runs the standard purchase and then the hard one, with the commands of [the manual](../docs/performance.md).
While the hard purchase warms up, four single nodes serve reads, lists and starts to [`Width.java`](experiments/width/Width.java). Each shares four other cores with its client, and both builds run the old build's programs there. That is over before the hard purchase's measured window begins.

**The first old run was short of CPUs.** They waited 59.6 s in all for their host, against 1.5 and 2.4 s in the other old runs, and 6.5, 1.8 and 1.2 s in the new ones. That run widens the old range, which makes "no slower" easy to pass. So the text also compares with the two quiet old runs.

## The standard purchase

Times are in milliseconds. A pair is the median and the p99, and CPU is for each purchase.

| A second | Run | Build | Answer to ack | Submit to first call | A read | CPU | Allocated, KB | Sent between nodes, KB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4,000 | 1 | Old | 21.2, 72.1 | 52.2, 115.5 | 12.2, 97.7 | 2.394 | 448 | 34.2 |
| | 2 | Old | 11.6, 45.2 | 43.0, 86.6 | 7.2, 51.6 | 2.066 | 452 | 33.8 |
| | 3 | Old | 10.3, 38.4 | 41.7, 76.0 | 6.3, 35.2 | 2.012 | 451 | 33.6 |
| | 1 | New | 11.6, 32.4 | 45.1, 79.7 | 7.2, 26.9 | 2.063 | 469 | 33.8 |
| | 2 | New | 10.9, 23.7 | 42.9, 71.1 | 6.8, 20.2 | 2.052 | 473 | 34.3 |
| | 3 | New | 10.3, 28.9 | 42.4, 73.0 | 6.4, 28.3 | 1.982 | 470 | 33.7 |
| 5,000 | 1 | Old | 36.2, 190.8 | 68.0, 718.8 | 29.0, 807.9 | 2.038 | 472 | 34.8 |
| | 2 | Old | 16.6, 45.9 | 48.3, 101.1 | 10.7, 70.7 | 1.928 | 459 | 34.1 |
| | 3 | Old | 15.1, 43.7 | 46.7, 87.9 | 9.9, 55.7 | 1.863 | 460 | 34.3 |
| | 1 | New | 18.9, 57.3 | 53.0, 108.1 | 13.3, 108.7 | 1.937 | 476 | 34.3 |
| | 2 | New | 17.7, 110.1 | 55.0, 396.5 | 12.4, 642.6 | 1.925 | 476 | 34.6 |
| | 3 | New | 17.9, 50.4 | 52.0, 128.6 | 12.4, 171.0 | 1.897 | 476 | 34.3 |
| 25 | 1 | Old | 3.8, 6.2 | 3.2, 6.6 | 2.0, 3.4 | 19.32 | 765 | 37.0 |
| | 2 | Old | 3.0, 4.1 | 2.5, 4.6 | 1.5, 2.6 | 12.97 | 750 | 36.5 |
| | 3 | Old | 2.9, 4.4 | 2.4, 4.2 | 1.5, 2.5 | 13.43 | 777 | 35.9 |
| | 1 | New | 3.2, 4.4 | 3.0, 4.4 | 1.7, 2.7 | 14.65 | 795 | 37.6 |
| | 2 | New | 3.1, 4.8 | 2.9, 6.9 | 1.8, 2.7 | 15.77 | 848 | 37.0 |
| | 3 | New | 3.0, 4.4 | 2.7, 4.1 | 1.3, 3.8 | 15.12 | 835 | 36.6 |

**At 4,000 a second,** the p99 of the ack and that of a read are below the old range in all three runs. That of the first call is just below it in two. The medians and the CPU are within the old range.
The reads' p99 of 248 and 292 ms in [the last comparison](what-the-fixes-cost.md) did not come back.

**At 5,000 a second,** every wait is within the old range, but only thanks to the starved run. Against the two quiet old runs, all three new runs are worse in all six waits.
The middle run's medians are 1 to 6 ms longer. Its p99 is 57 ms against 44 to 46 for the ack, 129 against 88 to 101 for the first call, and 171 against 56 to 71 for a read. The CPU is the same.
Two runs are a thin base, and earlier runs, which the manual reported until now, had tails of up to 1.2 s at this rate on a quiet host. So the longer tails may be chance. The medians vary little from run to run, and are better evidence.

The cause was sought only by reading, and not found. These three changes could each add a wait on a nearly full lane, and none was timed by itself:

- A new workflow's first write now waits to share a commit's write. That delays first calls by design, but should not touch reads.
- `ReadIndexQueue` now releases 32 confirmed reads in a task, and no longer all of them. The rest wait for a later task, which matters only after a backlog has formed.
- The limit for starts now falls while writes stand in a queue. That holds starts back without refusing them, and should not touch reads either.

**At 25 a second,** the middle run's waits and CPU are within the old range. Against the quiet old runs, the first call comes 0.4 ms later, and a purchase takes about 15% more CPU, which is 0.05 cores in all. It allocates 9% more, which is outside the old range.

**The new admission refused nothing below the capacity,** neither starts nor reads. Refusals are not counted in the warm-up. With the warm-up, the first trial committed 109,193, 150,205 and 153,396 purchases on the old build, and 154,374, 156,066 and 155,804 on the new one.

## The hard purchase

The rate is 1,000 a second, and the columns are as above.

| Run | Build | Answer to ack | Submit to first call | A read | CPU | Allocated, KB | Sent between nodes, KB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | Old | 9.1, 25.1 | 6.5, 41.5 | 4.8, 15.8 | 7.007 | 1,300 | 126.3 |
| 2 | Old | 7.7, 17.0 | 3.8, 10.8 | 3.8, 11.2 | 6.758 | 1,341 | 127.0 |
| 3 | Old | 8.0, 19.4 | 4.3, 13.0 | 4.0, 12.7 | 6.741 | 1,320 | 125.7 |
| 1 | New | 8.2, 28.0 | 4.6, 21.2 | 4.3, 16.8 | 6.920 | 1,342 | 126.6 |
| 2 | New | 7.6, 18.8 | 4.4, 19.8 | 3.9, 12.6 | 6.711 | 1,346 | 125.4 |
| 3 | New | 8.4, 18.4 | 4.1, 16.4 | 4.4, 12.9 | 6.803 | 1,327 | 124.1 |

The middle run is within the old range in every wait and in CPU. The first new run has the longest p99 of all for the ack and for a read.
Against the quiet old runs, the first call's p99 is longer in every run: 16 to 21 ms against 11 to 13. That would fit the first write's wait for a commit.

## Reads, lists and starts on one node

Each figure is the median time in milliseconds, with the node's CPU for a request in brackets. A case warmed up for 6 to 10 s, and was measured for 3 or 4 s.

| Request | Old, runs 1 to 3 | New, runs 1 to 3 |
| --- | --- | --- |
| Read one key | 0.28 (0.19), 0.24 (0.17), 0.25 (0.17) | 0.26 (0.18), 0.25 (0.17), 0.30 (0.24) |
| The same, 16 at once | 0.80 (0.12), 0.75 (0.11), 0.71 (0.09) | 0.78 (0.10), 0.74 (0.10), 0.68 (0.08) |
| Read 100 keys | 1.45 (2.46), 0.79 (1.37), 1.02 (1.62) | 1.19 (1.85), 0.63 (1.06), 0.63 (0.99) |
| Read 5,000 rows | 8.4 (9.4), 8.1 (8.4), 10.0 (10.5) | 10.7 (11.2), 9.8 (10.1), 8.7 (9.1) |
| Java client: read one row | 0.71 (0.23), 0.60 (0.19), 0.58 (0.19) | 0.62 (0.22), 0.60 (0.19), 0.63 (0.24) |
| Java client: read 5,000 rows | 37.5 (15.1), 39.8 (21.6), 34.0 (17.6) | 32.2 (13.3), 36.1 (17.8), 37.7 (20.0) |
| List 10 workflows by a label | 1.13 (1.71), 0.98 (1.69), 1.00 (1.98) | 0.99 (1.91), 0.93 (1.45), 0.86 (1.64) |
| List 1,000 by a prefix | 40.1 (90.6), 20.8 (46.7), 22.4 (48.5) | 26.6 (50.5), 21.5 (46.0), 19.9 (40.9) |
| List 1,000 by their state | 23.3 (49.8), 18.7 (35.7), 22.1 (42.9) | 21.4 (43.2), 20.7 (38.5), 20.6 (37.0) |
| 20,000 starts by 16 threads on a cold node, in seconds | 21.3, 17.5, 18.4 | 19.6, 19.0, 17.4 |

No middle run is above the old range. Those for 100 keys and for the list by a label are below it.

Someone had seen 20,000 starts take 55 s in place of 20 s after a rebase. That did not show here, but the last row is a guess at that load and not the same script.

## The older questions

[An earlier comparison](width.md) found large reads and lists 1.3 to 2.4 times as slow as in `804cb734`, after 3 s of warm-up. It had 22 to 50 ms for 5,000 rows, and 35 to 126 ms for the long lists, where `804cb734` mostly took 14 and 23 to 29 ms.
With a longer warm-up, both builds here take 8 to 11 ms and, but for the starved run, 19 to 27 ms. That supports its guess that the JIT was still at work. It is no proof, since `804cb734` did not run here, and the machine was less busy.

The long tails at 5,000 a second are still there, and still unexplained. So are the waits after faults in [the runs on real machines](real-machines.md): these runs had no faults.

## Not measured

- Commits after `49340b344`. They change the pacer and the setting aside of slow nodes, among other things.
- Reads and lists on three nodes, apart from the purchases' own reads.
- Transactions, messages, reports on a million orders, and an idle cluster.
- Rates above 5,000 a second, windows longer than 18 s, and a real network.
