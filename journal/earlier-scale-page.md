# Three to 300 machines, before the new hot path

This was the manual's page on scale until [the later runs](six-and-many-machines.md) replaced it.

Tidewell's peak is 5,000 purchases a second with 50,000 live. This page says what 3 to 300 virtual machines did with it, and [how to size a cluster](../docs/sizing.md).
Each figure is from one run, and [performance](../docs/performance.md) says how current they are. Every run was [checked](../docs/promises.md), and none gave a wrong answer. **The targets for failures were met. Those for the peak's latency, scaling and the ceiling were missed.**

| Test | Target | Result | | Round trip, sync in ms |
| --- | --- | --- | --- | --- |
| [The peak on 12 nodes](#the-peak-on-12-nodes), for five minutes | p99 within 50 ms | 108 ms | **missed** | 4.5, 2 |
| [Growing](#growing) from 3 nodes and 8 shards to 27 and 64 | 50,000 parked purchases all finish | All did | met | 1, 1 |
| [Scaling](#scaling): CPU a purchase on 27 nodes | Within 1.5 times that on 3 | 1.0 times | met | 3 to 6, 2 to 2.5 |
| Scaling: the rate within 100 ms | 2.5 times for each tripling | 1.5 and 1.4 times | **missed** | 2 to 6, 1 to 2.5 |
| [300 nodes](#300-nodes): a million suspended branches | All finish | All, in 7.0 s | met | 2, 1 |
| The peak, for 110 s | p99 within 50 ms | 68 ms | **missed** | 2, 1 |
| A hot item | 5,000 purchases settle in 1.5 s | 0.94 s | met | 2, 1 |
| A lost coordinator | 2,000 open commits end in 3 s | Up to 2,200 in 1.9 s | met | 2, 1 |
| A control member is lost | p99 within 1 s | 78 ms | met | 2, 1 |
| The hottest shard's leader is lost | Affected p99 within 1 s | 0.65 s | met | 2, 1 |
| A zone is lost | Affected p99 within 2 s | 1.4 s | met | 2, 1 |
| [The ceiling](#the-ceiling) on 300 nodes | 50,000 a second within 100 ms | 20,000 at 80 ms; 50,000 at 1.6 s | **missed** | 2 to 3.5, 1 |

## The machines

They were taken as they came, and shared their hosts with other work. The same node needed half the CPU on the best of them, and the worst lost 20 to 49% of their time to their hosts.
Their network is made of tunnels, which cost a machine about as much CPU as Fermata does. Its round trip grows with the load, and single pairs of machines lose touch for up to a second.
**So figures from different sets of machines cannot be compared.**

Nodes had two lanes, a fixed heap of 3 GB with ZGC, three zones with no added delay, and no TLS. Stubs and load ran on machines of their own, some of which also lost up to 23%, and asked each workflow's home.
The purchase is the [standard one](../docs/performance.md#method), with Zipf items and buyers. Waits are from answer to ack. CPU a purchase is the node processes', as their kernels count it.
Round trips and syncs are the medians of what the nodes report, in whole milliseconds. [steps.csv](experiments/earlier-scale/steps-300.csv) has all of these for the peak on 12 nodes, and for every rate of the scaling and the ceiling.

## The peak on 12 nodes

The nodes had 4 cores, and 24 shards. Approvals came after 10 s, so 50,000 purchases were live. Of 1,500,045 purchases none was refused.

| p50, p99, worst in ms | CPU a purchase: node, whole machine | Busiest lane | Round trip, sync |
| --- | --- | --- | --- |
| 46, **108**, 313 | 3.2, 5.3 ms | 62% | 4.5 ms, 2 ms |

The median alone is near the target, since a commit takes several round trips and two syncs. One machine lost 19% of its time, and was the home of 44% of the slowest hundredth. It was not set aside: the others had no room for its work.

## Growing

50,000 purchases were parked on 3 nodes and 8 shards, and 500 more a second went on throughout.
24 nodes joined, `fermata reshard --shards 64` took 123 s, and the parked purchases then all committed within 3.2 s. The others waited 66 ms at p99 and 537 ms at worst.

## Scaling

Three clusters of 4-core nodes ran side by side, with two shards for each node. Each rate was held for 10 or 12 s.

| | 3 nodes | 9 nodes | 27 nodes | Ratios |
| --- | --- | --- | --- | --- |
| CPU a purchase, at 380 a second a node | 3.34 ms | 3.23 ms | 3.33 ms | 1.0 in all |
| p50, p99 at that rate, in ms | 25, 53 | 49, 94 | 49, 470 | |
| Round trip, sync at that rate, in ms | 3, 2 | 6, 2.5 | 4, 2.5 | |
| The highest rate with p99 within 100 ms | 2,329 | 3,434 | about 4,700 | 1.5, 1.4 |
| The highest within 50 ms | 1,126 | 986 | none | 0.9 |
| The highest at which nothing was refused | 4,910 | 10,233² | 14,889 | 2.1, 1.5 |

² Two lower rates had refusals, when a node returned to service.

Three causes of these ratios are known.

- **A commit waits for the slowest of three shards**, so the more machines, the likelier it meets a slow one. On 27 nodes the worst lost 17 to 21% of its time in most steps, and so did two of the five load machines.
- **Busy machines were set aside** for their lost time, which overloaded their neighbours. The 9 nodes were 8 for five of their steps. The [rule](../docs/slow-nodes.md) spares such machines, but these runs did not have it.
- **From 15,000 a second, the hottest item's shard is the limit of 27 nodes.** It was in 93% of the slowest hundredth. Its lane also runs a full share of workflows, which move away only to spare nodes, and there were none.

## 300 nodes

The nodes had 3 cores. The 64 shards were on 66 of them, the control voters on five more, and the rest were spare. These runs followed each other on one cluster.

- **The peak.** 549,522 purchases in 110 s waited 24 ms at p50, 68 at p99 and 787 at worst. A purchase cost 11 ms of CPU, of which 3 went to nodes that led nothing. The median leader's machine was 44% busy.
  Ten nodes were set aside at some time, among them one that lost 45% of its time.
- **Hot item.** 5,000 purchases of one item were approved at once, during the peak. In the 10 s after that, the others' worst second had a p99 of 86 ms.
- **Parked.** The stubs held 1,000,000 answers for 50,000 workflows, and released them at once, 40 s after the zone had returned.
- **Lost coordinator.** 2,200 purchases of one home were approved at once, and its leader was frozen 0.15 s later. We did not count how many were still open then.

For the faults, the victims' processes were frozen at the peak, for 8 s, or 28 s for a zone. So they closed no connection, but their kernels still acknowledged packets.
A purchase is *affected* if it was due in the next 2.5 s and needed a shard that a victim led.

| Waits in ms: p50, p99, worst | Affected | Bystanders | Those shards' p99 for the rest of the freeze, and in the 10 s after it |
| --- | --- | --- | --- |
| The hottest shard's leader | 31, **650**, 865 | 24, 77, 137 | 70, 70 |
| The control leader | It led no shard | 24, 78, 142 | |
| A zone, which led 24 shards | 103, **1,365**, 2,310 | 47, 641, 1,527 | 263, 354 |

712 purchases were refused in this run of 220 s. No ack took over 2.4 s, but one purchase made its first call only after 9.2 s. The zone's replicas began to be rebuilt on spare nodes after 20 s.

## The ceiling

The same 300 nodes, with 279 shards. Each rate was held for 10 or 12 s. The shards were on 279 nodes, and the control voters on five others.
This build spreads so many shards over all 300, so that voters share their machines with shards. That layout was not measured.

| Offered a second | p50, p99 in ms | Refused | The hottest item's leader: its lane, its machine | CPU a purchase | Round trip, sync in ms |
| --- | --- | --- | --- | --- | --- |
| 10,000 | 27, 78 | none | | 21.0 ms | 2, 1 |
| 15,000, twice | 28, 79 and 26, 77 | none | | 13.2, 11.4 ms | 2, 1 |
| **20,000** | 29, **80** | none | 55%, 70% busy | 9.2 ms | 2, 1 |
| 25,000 | 34, 537 | none | 57%, 71% | 7.3 ms | 2.5, 1 |
| 30,000 | 37, 160 | none | 61%, 71% | 6.2 ms | 2.5, 1 |
| 36,000 | 47, 1,706 | none | 62%, 73% | 5.4 ms | 3, 1 |
| 43,000 | 45, 1,552 | 0.1% | 65%, 71% | 4.9 ms | 3, 1 |
| 50,000 | 51, 1,560 | 0.1% | 64%, 73% | 4.4 ms | 3.5, 1 |

50,000 a second were committed for ten seconds, at a median of 51 ms. Whether that could last was not tried. **The bottleneck is the leader of the hottest item's shard**, which gets a tenth of all purchases.

- That shard was the item's in 94% of the slowest hundredth at 25,000 to 30,000, in 100% at 36,000 to 43,000, and in 98% at 50,000.
- At 36,000 to 43,000, its purchases had a median of 1,140 ms. All others had a median of 42 ms and a p99 of 151. At 50,000 the others' p99 was 1.1 s too, as the leaders of the next hottest keys came near the same limit.
- Its machine stopped growing at about 100,000 TCP segments and 6,000 writes to peers a second, while the median machine was half idle. Fermata used one of its three cores, and the network more than another.
  Its lane had 65% of a core, and the machine was still a fifth idle. We took no profile, so we cannot say whether the lane or the tunnel's thread gave out first.
- **The control voters are not the limit.** At 43,000 the busiest one's machine was 61% busy, and its lane 28%.

A faster machine for that one leader would help first. Beyond that, its checks and prepares would have to be combined on their way, or the item's count split.
