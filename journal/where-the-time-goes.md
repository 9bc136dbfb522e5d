# Where the time goes

## The questions, written before any machine was borrowed

One machine cannot answer these, since its packets are nearly free and it cannot hold 300 nodes with their load.

| Question | The smallest cluster that answers it |
| --- | --- |
| At the brief's peak on six machines, in which phase does a purchase wait, and what are the machines doing meanwhile? | Six machines of 4 cores, and three of 8 for the load |
| The same at the brief's full size, 300 nodes and 64 shards. What gives out first when the rate is raised? Which machines are last when a million parked branches are answered, and why? | 300 machines of 3 cores, and eight of 8 for the load |

## Method

The build is a125333b, split into modules, with [`probe.patch`](experiments/where-time-goes/probe.patch), which notes the time at six points on a home's lane. Nodes had their default flags, except that the heap was touched at the start. There were three zones with no added delay, no TLS and no token store.
A purchase had 3 to 18 suppliers, so 5 to 20 branches. Clients and approvers asked any node. The machines were virtual, with AMD EPYC cores, and their network is made of tunnels that run on those cores. **Each figure is one run, and machines of this kind differ by up to a factor of two.**

- `./fermata load`, `stubs` and `judge` made and checked the load, as in [the manual](../docs/scale.md#repeat-it). Every promise held in all five histories, which have 1,013,058 commits.
- [`sample.py`](experiments/where-time-goes/sample.py) read each machine's and each thread's CPU time every two seconds, and [`floor.py`](experiments/where-time-goes/floor.py) timed bare round trips and syncs.
- [`table.py`](experiments/where-time-goes/table.py) joins them. [Its whole output](experiments/where-time-goes/results-a125333b.txt) has more than this page.

The runs took 161 core-hours, of which the six machines took 7.

**The limit of one purchase.** From the approver to any node and on to the home, and back, are two round trips. The prepare is one, its replication one, and the decision's replication one. Each replication also waits for a sync. A bare round trip took 2.2 ms among the six machines and 2.6 ms among the large cluster's load machines, and a sync 0.75 ms. So the limit is 5 round trips and 2 syncs: **12.5 and 14.5 ms**.

**The limit of the million answers.** An HTTP exchange needs 21 µs of CPU, and the skeleton of a purchase 0.46 ms (see [the floor](../docs/performance.md#method) and [cost-of-a-purchase.md](cost-of-a-purchase.md)). That is 44 core-seconds, or **1.8 s** on 24 cores and **0.7 s** on the lanes of 64 homes. It leaves out the tunnels, so these machines cannot reach it.

## The table

Waits are in ms, from when the approval was due until the client had the ack. In each pair, the first number is the mean of the purchases between the 45th and 55th percentile, and the second the mean of the slowest 1%.

| | Limit, on 300 | 6 machines, 2,500/s | 6 machines, 5,000/s | **300 machines, 5,000/s** | 300 machines, 10,000/s |
| --- | --- | --- | --- | --- | --- |
| Committed a second; refused | | 2,508; none | 3,584; 28% | **5,016; 1 start** | 9,105; 9% |
| **p50; p99** | 14.5 | 88; 196 | 178; 788 | **64; 2,976** | 123; 14,721 |
| The approver had not been asked yet | 0 | 0; 0 | 0; 0 | 0; 1 | 0; 18,571 |
| To the home, and the ack's way back | 5.2 | 28; 73 | 54; 77 | 17; 43 | 24; 76 |
| At the home, until the program has ended | 0.1 | 2; 22 | 6; 119 | 3; 980 | 4; 19 |
| The shards' votes | 6.0 | 39; 78 | 82; 690 | 25; 3,101 | 60; 37 |
| Positions, beyond the votes | 0 | 5; 16 | 6; 63 | 10; 14 | 21; 7 |
| The decision's write | 3.4 | 15; 32 | 30; 40 | 9; 12 | 14; 31 |
| **The p99 by home machine:** half, 90%, last | | 194, 215, 215 | 771, 879, 879 | 2,951, 3,595, 4,274 | 587, 15,418, 28,173 |
| **A leader's machine,** in cores: all it has | | 4 | 4 | 3 | 3 |
| Computing, in Fermata's own code | | 1.52 | 1.88 | 0.50 | 0.72 |
| Sending: Fermata in the kernel, and the tunnels | | 0.40 + 1.11 | 0.40 + 0.97 | 0.18 + 0.84 | 0.21 + 0.92 |
| Idle with a write to disk under way | | 0.13 | 0.07 | 0.13 | 0.10 |
| Taken by the host | | 0.09 | 0.19 | 0.32 | 0.23 |
| Idle, waiting for packets | | 0.66 | 0.43 | 1.03 | 0.82 |
| Its lanes: running; ready, but waiting for a core | | 1.43; not measured | 1.48; not measured | 0.49; 0.34 | 0.62; 0.48 |
| A purchase: ms of Fermata's CPU; packets | 0.46; about 19 | 4.6; 26 | 3.8; 17 | 16; 56 | 13; 41 |

A million parked branches of 50,000 purchases were then answered at once. Each machine with stubs kept up to 8,192 answers in flight, so they left as fast as the cluster took them.

| Seconds from the first answer | Limit | Half of the home machines were done | 90% | The last | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| 6 machines | 1.8 | 21.4 | 27.4 | 27.4 | More work. Leads changed six times in the rush, and the busiest machine was the home of 9,853 purchases, against a median of 8,343. |
| 300 machines | 0.7 | 10.1 | 12.9 | 16.7 | More work. The last three led two shards each, and so had 1,503 to 1,634 purchases against a median of 786. |

Up to the 90%, a leader among the six spent 1.35 cores on computing and 1.22 on sending, and left 1.07 idle. Among the 300 it was 0.45, 1.01 and 1.15.

## What it says

**The typical purchase takes 4.4 times its limit at full size, and it waits for hops.** The program itself takes 1 ms. On the six machines, a bare round trip still took 2.3 ms under a load of 2,500 a second, but Fermata's own pings took 11.6 ms. The difference lies in the nodes: a lane was 3 ms late on average, at each end of each hop, although it was only half busy. On the large cluster a lane waited for a core for two thirds as long as it ran. The likely cause is the tunnels, which have a higher priority, and whose work follows the packets. So packets cost twice: as CPU, and as a delay in each of the ten hops.

**A position takes as long as the votes,** 25 ms at full size and 53 ms at twice the peak, although it needs no sync. A busy counter is asked through a proxy, which waits for its earlier request, so that is two and a half round trips.

**The slowest 1% waited for one shard.** Of them, 82% were due within three seconds, spread evenly over the homes, and their time went to the votes. In those seconds the host of shard 50's leader took up to 1.6 of its 3 cores, and its syncs took 34 to 60 ms. It handed over after about four seconds, to a machine that led a shard already. About 15% of all purchases had slow votes for seven seconds, which suggests that this was the shard of the hottest item. We did not record shards, so that is an inference. A machine at half its speed caused waits of 5 s because its lane was over half busy before, and nothing was shed.

**At twice the peak, machines with two or three shards give out, while 234 machines hold nothing.** Only 66 machines have replicas, [by design](many-nodes.md#a-new-leader-that-had-never-led), so nearly every handover doubles some leader's work. Nodes were set aside 175 times in five minutes, 154 times for time that their host took, and leads were handed over 77 times. The homes of 89% of the slowest purchases were three machines. Two of those led about three shards each. Their starts waited up to 30 s for their first call, when they should have been refused.

## What to change, in order

1. A lead that leaves a slow machine must not land on a busy one. Set a machine aside only if the move leaves the slowest leader faster, and replace its replicas from the spare machines if it stays slow.
2. Refuse a start that cannot begin soon, and the starts that feed an overloaded shard.
3. Send fewer packets for a purchase where no two share a peer. At full size a leader sends 40 for each purchase of its own.
4. Take a round trip out of the position, and one out of the commit.

## Wrong guesses

- We expected the network itself to be slow under load, as [the earlier runs](six-and-many-machines.md) had concluded. The bare round trips show that it is not.
- We meant to raise the rate to 20,000 a second on 300 machines. It had given out at 10,000, so that run was dropped. That was also the cluster's first load, so its compilers were still at work, with 0.15 of a core on a leader.
