# Earlier runs at scale

This page is kept as it was written, before resharding and placement by load. "Final" here means `228e2bc`. [docs/scale.md](../docs/scale.md) has today's results.

The peak is 5,000 purchases a second with 50,000 live, on 64 shards. **The final code, less four small fixes, ran it on 48 virtual machines.** Only earlier builds ran on
120 and on 300. Each figure is from one run, and was [checked](../docs/promises.md). No wrong answer was found.

| Test | Target | 48 nodes, `228e2bc` | 120 nodes, `aac9c1b` | 300 nodes, `150c695` | The latest |
| --- | --- | --- | --- | --- | --- |
| Parked | A million branches; all finish | All, in 5.6 s | Not run | All, in 4.5 s | met |
| Churn for five minutes | p99 within 50 ms | **54.1 ms** | 43.5 ms | 37.7 ms | **missed** on 48 |
| A busy leader is lost | p99 within 2 s | 1.20 s | 1.71 s | 2.03 s | met |
| A worker is lost | p99 within 2 s | No separate workers | 0.82 s | 2.19 s | met |
| The control leader is lost | p99 within 2 s; a stall within 1 s | 0.66 s; 0.82 s | 0.75 s; 0.91 s | 3.20 s; 0.8 to 1.2 s | met |
| A zone is lost | p99 within 10 s | 1.16 s | 1.49 s | 3.05 s | met |
| A zone returns | None | Worst wait 0.78 s | 21 s | Not measured | mended |
| Hot item | 5,000 settle in 1.5 s | 0.54 s | 0.37 s | 34 and 21 s | met |
| Lost coordinator | 2,000 open commits end in 3 s | Not run | Not run | 2,200 in 1.5 s | met |
| The control leader's thread | At most 30% busy | **33%** | 33% | 29 to 34% | **missed** |
| [Scaling](#scaling), 3 → 9 → 27 nodes | 2.2 times for each tripling | | | | **met in one run of three** |

The nodes' code at `228e2bc` is that of `9f16197`, but for a comment.

## The machines

Nodes had 4 cores, one lane, a fixed heap of 2 GB with ZGC, three zones with no added delay, and no TLS. Four machines of 8 cores ran the stubs and the load.
The purchase is the [standard one](../docs/performance.md#method), with Zipf(0.99) items and no reads beside it. Clients and stubs asked any node, unless it says otherwise.

These machines are a poor ruler. Their network is made of tunnels that cost a node as much CPU as Fermata does, their processors differ by a factor of 2 and more, and
some lose a whole core to their hosts. During the churn, on three nodes, a round trip took 1.4 to 2.7 ms (p99: 4.8 to 6.7), and a sync 0.4 to 1.4 ms (1.7 to 7.4).

## The peak on 48 nodes

**Parked.** The stubs held 1,000,000 answers for 50,000 workflows, and released them at once. No call was repeated.

**Churn.** With approvals after 10 s, the cluster counted 49,987 live. 1,497,278 purchases had an answer-to-ack of 22.5 ms at p50, **54.1 at p99**, and 163 at worst. Six machines
were losing over half a core to their hosts. Purchases that needed a shard which one of those led had a p99 of 67 ms, and the other 70% had 40.
All nodes worked: Fermata used 54 to 88% of a core on each, or 6.6 ms a purchase. Measured from outside, the median machine used 58% of its cores, and the busiest 74%.

**The control leader** led no shard and ran no workflow. It was still a gateway and a follower of four shards, and its lane was 33% busy. On 27 nodes it was 32 to 38% busy at 5,400 to 11,600 a
second, and 23 to 26% when clients went to the homes. The [leaderless counter](positions.md#the-leaderless-counter-built-and-compared) was compared in virtual time only. It removes the stall but not the load.

**Faults.** Each victim was cut off silently, and stayed so until all returned, two minutes after the zone. Of 1,159,432 purchases none was refused, and 553 keyed calls were repeated.

![Answer-to-ack through the faults on 48 nodes](experiments/earlier-scale/faults-48.svg)

| Waits in ms | Affected | Their p50, p99, worst | Bystanders' p50, p99 |
| --- | --- | --- | --- |
| The hottest shard's leader | The 2,203 that needed its two shards and were due in the next 2.5 s | 86, 1,203, 1,322 | 21, 328 |
| The control leader | All 19,769 due in 4 s | 24, 657, 824 | none |
| A zone of 16 | All 25,157 due in 5 s | 41, 1,156, 1,608 | none |
| The 30 nodes that were left | All, for 115 s | 28, 67, 275 | |
| All return | All, for 50 s | 27, 101, 780 | |
| Hot item, 17 s after that | 5,000 approved at once | The last after 538 | 37, 190 (before: 32, 103) |

A zone's return had gone wrong twice. On 120 nodes, 832 purchases waited up to 21 s behind [one deaf connection](scaling-out.md#the-832-purchases). On 24, a run **failed its check**:
109 of a hot item's approvals had not reached the stubs when those released the rest, and never ended. Neither happened again, here or in a run on 27 nodes, whose worst wait was 1.6 s.

## Scaling

Three clusters ran side by side, with 3, 8 and 26 shards: one for each node, but for the control leader of the larger two. Approvals came after 1 s. After a minute's warm-up each rate
was held for 10 s, and was 1.1 times the last. Machines that lost most time to their hosts were set aside beforehand: 2 on the first set, and 9 of 48 on the second.

| The highest rate with p99 within 50 ms, none refused | Clients | 3 nodes | 9 nodes | 27 nodes | Ratios |
| --- | --- | --- | --- | --- | --- |
| **Final, `9f16197`** | Any node | 826 | 2,034 | 5,952 | **2.5, 2.9** |
| **Final** | The home | 1,219 | 3,206 | 5,359 | **2.6, 1.7** |
| `bae45b7`, on the first set | Any node | 1,112 | 2,668 | 5,446 | **2.4, 2.0** |
| `304630d`, before [this work](scaling-out.md), on the same | Any node | 1,086 | 2,980 | 4,919 | 2.7, 1.7 |
| `fda1d7c`: 2 cores and two shards a node | Any node | 1,150 | 1,912 | 3,675 | 1.7, 1.9 |

![p99 by load](experiments/earlier-scale/scaling-final.svg)

**We do not count the target as met.** The curves are so flat near 50 ms that the machines' noise decides where they cross it.

- The first row flatters. In the two planned passes, which began at 1,100 and 2,434 a second, no step of 3 or 9 nodes was within 50 ms. Their figures come from a lower pass that was added afterwards.
- In those two passes the 9 nodes also had six steps with a p99 of 0.17 to 1.4 s, far above their neighbours. We suspect their small load machines, and have not shown it.
- Within 60 ms, the final code's ratios were 2.5 and 2.7 with any node, and 2.2 and 2.7 with the home. Within 100 ms they were 2.4 and at least 2.9, and 2.5 and at least 2.4: 27 nodes were not pushed past 11,600 a second.
- Most of the gain over the last row is the set-up's, and not the code's.
- The hottest item is not the limit. At 11,600 a second the busiest lane was 83% busy, and the mean one 71%.

[All steps](experiments/earlier-scale/steps-final.csv) are there, with two sets that the table leaves out: nodes of 2 cores, which never came within 50 ms, and a build that gave one of three nodes two shards. A pass of that build on 9 and 27 nodes was not checked, as we lost part of its history.

## Sizing

| At the peak, for five minutes | Cores a node | p50, p99 in ms | CPU a purchase |
| --- | --- | --- | --- |
| 300 nodes, 64 shards, `150c695` | 3 | 20, 38 | 12.8 ms |
| 120 nodes, 64 shards, `aac9c1b` | 3 | 19, 44 | 9.9 ms |
| **48 nodes, 64 shards, final** | 4 | 23, 54 | 6.6 ms |
| 24 nodes, 24 shards, beside the 120 | 3 | 39, 102 | 3.5 ms |
| 12 nodes, 12 shards, beside the 120 | 3 | 85, 240; 6.8% refused | 2.5 ms |

- **The smallest cluster that held the peak within 50 ms for five minutes has 120 nodes.** For 10 s at a time, with approvals after 1 s, 27 picked machines did. 48 unpicked ones came close, and rode out the loss of a zone.
- The tail is that of the worst machine, unless it is slow enough to be [set aside](../docs/slow-nodes.md). These runs came before that. Even machines matter more than many.
- Give a node one shard for each lane, and leave cores for the network. Nodes beyond three for each shard add little but cost.
- Clients that ask a workflow's home, as `load --direct` does, save a fifth of the packets among 27 nodes.
- On virtual machines, fix the heap and have it touched at the start: `FERMATA_JVM_FLAGS="-XX:+UseZGC -Xms2g -Xmx2g -XX:+AlwaysPreTouch"`.

## Earlier builds

Their nodes had 3 cores and one lane.

### Faults on 120 nodes

![Answer-to-ack through the faults on 120 nodes](experiments/earlier-scale/faults-120.svg)

| Waits in ms | Affected: p50, p99, worst | Bystanders' p50, p99 | On 300 nodes: affected |
| --- | --- | --- | --- |
| The hottest shard's leader | 403, 1,706, 1,927 | 25, 115 | 303, 2,029, 10,658 |
| A worker (those over 200 ms) | 458, 822, 822 | 24, 61 | 554, 2,193, 2,193 |
| The control leader | 35, 749, 913 | none | 80, 3,204, 3,738 |
| A zone | 68, 1,494, 2,988 | none | 225, 3,048, 3,964 |

### 300 nodes

Those runs had 7.7 million commits, and broke no promise. Founding took 2.5 s, and with a million branches parked the median node used 2.7% of a core.
In the [churn](experiments/earlier-scale/churn.svg), a round trip took 1.1 ms and a sync 0.7 ms on the hottest leader. Measured from outside, the median machine used 32% of its cores, and the busiest 80%.

![CPU by node](experiments/earlier-scale/cpu.svg)

- **The control group's ceiling was not found.** At 25,000 purchases a second its leader's lane was 48% busy, and the p99 254 ms.
- **Lost coordinator.** With 2,204 commits open on one home, its leader was frozen. All had committed 1.5 s later.
- **[Faults](experiments/earlier-scale/faults.svg) cost too much.** The network had holes, which that build did not route around: waits reached 81 s, 563 purchases were refused, and the hot item took 34 s. Once, a shard elected nobody for 12 s, and
  that cause is not proved. The journal tells [what broke](three-hundred-nodes.md), and [what was done about it](failover.md).
- Scaling on nodes of 2 cores gave [1.7 and 2.2](experiments/earlier-scale/scaling.svg), at a third of the [later rates](experiments/earlier-scale/scaling-later.svg).

## What breaks first at 3,000 nodes

On paper, in this order:

1. **Every gateway talks to every leader.** A leader's links, and the pings for long polls, grow with the nodes: about
   20,000 packets a second at 3,000, before any work. Send clients to a few hundred gateways.
2. **Elections draw a crowd.** Each node that waits asks every replica 20 times a second who leads, and first connects to it.
3. **The view is sent whole, by one node.** It is 20 KB now and would be 150 KB, so each change would cost the control
   leader 450 MB, on the thread that hands out positions. It needs differences, or a tree.
4. **Heartbeats** all go to that thread too: 2,500 packets a second now when idle, and ten times that then.
5. **Holes become the rule.** Among 4.5 million pairs, some cannot talk at any time. Each takes half a second to mend.
6. **Shards are fixed when the cluster is founded,** and one item lives on one lane.

## What the runs cost

| Run | Core-hours |
| --- | --- |
| 300 nodes, and the first scaling runs | 509 |
| 120, 24 and 12 nodes, and scaling again | 310 |
| Counting packets, and trying remedies | 51 |
| Scaling before and after them, and a zone's return on 27 nodes | 112 |
| The final code: the peak on 48 nodes; scaling | 63; 38 |

The checker's last lines are in [summaries.jsonl](experiments/earlier-scale/summaries.jsonl), and the plots' tables beside it: [faults on 48](experiments/earlier-scale/faults-48.csv), [on 120](experiments/earlier-scale/faults-120.csv) and
[on 300](experiments/earlier-scale/faults.csv), [churn](experiments/earlier-scale/churn.csv), [CPU](experiments/earlier-scale/cpu.csv), and the [first](experiments/earlier-scale/steps.csv) and [later](experiments/earlier-scale/steps-later.csv) steps.
