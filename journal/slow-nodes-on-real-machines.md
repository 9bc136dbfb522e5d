# Slow nodes on real machines

[The design](sick-nodes.md) was run against every one of its targets, and then against faults that the targets do not name.
[A summary](earlier-slow-node-runs.md) has the set-up and the results. This page has what went wrong, and all the runs.

## What was fixed

**The verdict came too late for the worst faults.** With 20% loss at the control leader, the p99 from the fifth second on was 584 ms. With a slow disk there it was 1,293.
Every fault took four bad rounds, or 2 s, however bad it was. A client then needs two failed probes, which a lossy connection delivers slowly. And the control
leader counted rounds in its own ticks, so a leader whose lane waited for the disk had not judged itself after 4.3 s.

| Option | Verdict |
| --- | --- |
| Give the driver's probe a timeout | Rejected: it changes the ruler. |
| Each node sets itself aside | Rejected on paper: nothing keeps that to a minority. |
| Two bad rounds for everything | Rejected on paper: a node that is barely over its limit is the one most likely to be noise. |
| **A round counts double if the value is over twice its limit, and rounds follow the clock** | Chosen. Both faults then met the target, the disk four times. The calm ten minutes were not run again with it. |

**A node with a slow disk showed as down, with no reason.** It sends no heartbeat while it saves a view, and that took 15 s. Twice it fell silent before a verdict
was committed. Letting it send heartbeats would make deploys wait for its disk, and its replicas would never be rebuilt. So it now sends only its measurements, which are no sign of
life, and `status` prints the reason for a node that is down too. A test in virtual time covers that. In the two real runs since, the verdict came before the node was down, so they do not show it.

Two more mistakes were found by reading, and reproduced in `SlowNodeTest`.

- **A lasting delay was forgiven after about five minutes.** The distance between zones is the shortest round trip, which may drift up by 0.1 ms a second. So the node came back, still slow,
  and for good. A restart did the same at once. Now the distance does not drift while either end is set aside, and peers tell a restarted node what it was. If all
  the nodes of a zone are slow, and it has several, it still drifts, since the route has probably changed. A zone of one node whose route gets longer stays set aside until its peers restart too.
- **Two slow nodes got a sound one blamed.** Six nodes form two sets of three, so a node outside the control group measured only two peers. Now each measures at least four.

The bench counted bystanders among a death's victims, which flattered the p99, and had no figure for the control group's target. It now tells them apart by their shards.

## Misses

**A cold cluster.** A new driver on a warm cluster had a p99 of 54 ms from its first second, so the driver is not the cause. The warm-up runs on ports in memory, and cannot compile the
HTTP server, the transport, the storage or the user's program. We tried two changes to the compilers. Nothing was refused in any run.

| The first 18 s at 1,000 a second; the target is about 108 ms | p99 |
| --- | --- |
| As it is | 215 |
| Two compiler threads instead of four | 179 |
| That, with C1's thresholds at a tenth and profiling put off while C2 is busy | 103, and 174 when repeated |
| C1 alone, which cannot carry a full load | 98 |

At 2,000 a second the third row was worse than the first: 2,482 against 1,583 ms over the first minute. After 40 s it still used 4% more CPU. Neither was kept. The bottleneck is running
profiled code while C2 takes the cores. A warm-up through the real ports is the next thing to try. One node that returns is spared, because its slow start has warm nodes to lean on.

**A lane still waits for the disk.** We sampled the lanes' system calls on a node with 20 operations a second and an emptied page cache. Both lanes spent most of the 20 s in `pread` on RocksDB's
tables, and a little on loading classes from JARs. We had guessed at the logger, which did not appear. The reads went on after the node had lost its leads, and in shards that it had never led. We think that its
log falls behind the leader's saves, so that it applies the entries itself. Moving reads off the lane would make every state machine asynchronous, and was not attempted.

## What was replaced, and what was not

One `FailureDetector` decides elections, rerouting and the loss of a process's calls. New leaders were elected after 153 to 257 ms of silence, in 28 elections. **Other timeouts remain:** Raft's 600 ms, which moved the leads of a node whose lane was
stuck; a leader's pings to quiet followers; those of `Link` and `RelayNetwork` for one connection; the 2.5 s after which the control group calls a node down; and those of `MembershipChanger`.
For cold code only the warm-up and `SlowStart` are left.

## What the gains cost

Each commit alternated three times with its parent, on one machine of 32 virtual cores: three nodes on 8 cores, 1,000 purchases a second, 10 s measured after 25 s, every result checked.
The three pairs ran side by side, and shared the disk. Idle traffic is that of three nodes with 8 shards. Each cell has the parent's three runs, then the commit's.

| Commit | p50 in ms | p99 in ms | CPU ms a purchase | Idle packets a second |
| --- | --- | --- | --- | --- |
| The leaderless counter, `a654c98` | 19, 21, 18; 24, 18, 20 | 56, 38, 32; 58, 31, 35 | 2.66, 2.64, 2.52; 2.91, 2.43, 2.62 | 376; 379 |
| The failure detector, `c78dbd4` | 21, 22, 20; 24, 20, 25 | 51, 43, 34; 139, 35, 47 | 2.66, 2.68, 2.47; 2.92, 2.56, 2.91 | **377; 496** |
| Pipelining, `4c9a72d` | 22, 23, 20; 28, 20, 23 | 78, 53, 34; 85, 33, 38 | 2.76, 2.78, 2.58; 3.14, 2.52, 2.80 | 497; 496 |

**Only the detector's idle traffic is a clear cost:** a third more packets, and 20 KB a second for 16. Latency and CPU followed the host's noise, which spoiled four runs of the six.
In the two quiet ones (the parent's third and the commit's second), every p99 was within 2 ms of its parent's, and CPU changed by -4%, +4% and -2%. The detector's medians are 9% higher in CPU and
2.6 ms in p50, so a cost of that size is not ruled out. Measuring at least four peers, which came later, adds up to 40 packets a second for a node that had only two.

## The runs

Figures are p50/p99/worst in ms. Runs 2 to 5 used the fixes of `5822921`, and run 6 also the reports while saving. No run refused a purchase or broke a promise.

| Run | Rate | Calm p99 | Commits checked | Keyed calls repeated |
| --- | --- | --- | --- | --- |
| 0, `4b396e2`: ten calm minutes, then pauses | 2,000 | 51 | 1,457,854 | 0 |
| 1, `4b396e2` | 1,000 | 44 | 771,911 | 229 |
| 2: ten deaths, each a partition, a power loss and a restart | 1,000 | 36 | 402,563 | 335 |
| 3 | 1,000 | 34 | 404,274 | 24 |
| 4 | 1,000 | 39 | 195,428 | 44 |
| 5 | 2,400 | 75 | 298,771 | 0 |
| 6 | 1,000 | 49 | 131,338 | 0 |
| Zones: the home; any node | 1,000 | 224; 273 | 29,443; 29,198 | 0 |

Run 0 also began cold, with a p99 of up to 3.6 s for 20 s. The ramp that found the rates, and two first tries that were stopped, were not checked to their ends.

| Run | Fault | First 5 s | The rest | Afterwards |
| --- | --- | --- | --- | --- |
| 1 | Delay, shard leader | 36/243/356 | 31/53/96 | 26/46/165 |
| 1 | Delay, control leader | 35/230/351 | 30/51/84 | 25/42/118 |
| 1 | 5% loss, shard leader | 28/220/342 | 28/53/78 | 24/44/89 |
| 1 | 5% loss, control leader | 24/222/809 | 27/46/80 | 26/46/121 |
| 1 | Disk, shard leader | 33/564/1,084 | 32/56/75 | 26/45/107 |
| 1 | Throttled, shard leader | 31/230/491 | 30/56/91 | 26/46/92 |
| 1 | Throttled, control leader | 28/206/299 | 27/46/74 | 24/41/65 |
| 1 | 20% loss, shard leader | 29/1,279/2,281 | 21/40/103 | 19/34/190 |
| 1 | 20% loss, control leader | 27/1,155/1,870 | **18/584/1,679** | 16/33/53 |
| 1 | Disk, control leader, while another node was set aside | 51/3,219/4,362 | **24/1,293/2,878** | 23/44/116 |
| 1 | Disk, control leader, the same again | 23/661/888 | 24/47/96 | 21/45/98 |
| 1 | Delay, all nodes | 531/1,337/1,515 | 473/547/628 | 20/66/208 |
| 1 | Delay by turns | 26/259/443 | 22/42/68 | 19/36/52 |
| 1 | Drain, while another node was set aside | 36/216/424 | 25/58/106 | 20/36/80 |
| 3 | 20% loss, control leader | 29/803/1,626 | 22/37/58 | 20/35/81 |
| 3 | 20% loss, shard leader | 25/949/1,700 | 21/34/70 | 17/29/98 |
| 3 | Delay at two replicas of the same shards | 124/676/1,039 | 77/133/169 | 18/45/136 |
| 3 | One replica killed, a second delayed 5 s later, the first restarted | 22/262/382 | 90/314/654 | 21/41/159 |
| 3 | The control leader hears, and cannot send | 20/634/830 | 21/33/47 | 18/32/126 |
| 3 | Disk, shard leader | 21/206/306 | 20/36/54 | 18/32/108 |
| 4 | Disk, control leader; shown as down with no reason | 20/1,743/2,366 | 19/36/58 | 17/30/141 |
| 4 | The same again | 20/675/1,251 | 19/34/68 | 16/29/63 |
| 4 | 50 ms between two of the zones | 41/118/156 | 41/118/198 | 18/30/87 |
| 5 | Delay, shard leader | 68/381/672 | 46/94/141 | 40/105/236 |
| 5 | Throttled, shard leader | 49/574/1,029 | 44/85/130 | 40/74/113 |
| 6 | Disk, control leader | 27/151/250 | 25/39/60 | 22/36/82 |
| 6 | The same again | 23/219/401 | 23/36/51 | 22/36/56 |
