# The first runs with resharding, on 3 to 300 machines

This page is kept as it was written, before [the second attempts](many-nodes.md). [An earlier page](earlier-scale-page.md) has today's results.

Tidewell's peak is 5,000 purchases a second with 50,000 live. This page says what 3 to 300 virtual machines did with it.
Each figure is from one run. Every run was [checked](../docs/promises.md), and none gave a wrong answer. **Most of the latency targets were missed.**

| Test | Target | Result | |
| --- | --- | --- | --- |
| [The peak on 12 nodes](#the-peak-on-12-nodes), for five minutes | p99 within 50 ms | 57 ms, and 126 ms on slower machines | **missed** |
| [Growing](#growing) from 3 nodes and 8 shards to 27 and 64 | 50,000 parked purchases all finish | All did. No other purchase waited over 0.54 s | met |
| [Scaling](#scaling): CPU a purchase on 27 nodes | Within 1.5 times that on 3 | 1.1 times | met |
| Scaling: the rate within 100 ms | 2.5 times for each tripling | 2.3 and 2.1 times | **missed** |
| [300 nodes](#300-nodes): a million suspended branches | All finish | All, in 4.5 s | met |
| The peak, for five minutes | p99 within 50 ms | 82 ms | **missed** |
| A hot item | 5,000 purchases settle in 1.5 s | 1.0 s | met |
| A lost coordinator | 2,000 open commits end in 3 s | 2,200 in 1.9 s | met |
| A control member is lost | p99 within 1 s | 75 ms | met |
| The hottest shard's leader is lost | Affected p99 within 1 s | 8.8 s; on 12 nodes 0.8 s | **missed** |
| A zone is lost | Affected p99 within 2 s | 3.7 s; on 12 nodes 0.9 s | **missed** |
| [The ceiling](#the-ceiling) on 300 nodes | 50,000 a second within 100 ms | 20,000 a second at 173 ms; overloaded at 25,000 | **missed** |

## The machines

There were two sets, taken as they came. Their network is made of tunnels, which cost a machine about as much CPU as Fermata does, and whose round trip grows with the load.

| Set | Nodes | Commits | Median round trip, sync |
| --- | --- | --- | --- |
| A | 39 of 4 cores | `3e6d959`; `fdc610b` for growing and faults | 1 to 4 ms, 1 to 2 ms |
| B | 39 of 4 cores | `8587ca9` | 2 to 8 ms and more when overloaded, 1 to 4 ms |
| B | 300 of 3 cores | `8587ca9` | 1 to 3 ms, 1 to 2 ms |

Set B's 4-core machines were much slower, and that is not the newer code: on three of them, `fdc610b` and `8587ca9` had medians of 53 and 54 ms at a rate that took 16 ms on set A.

Nodes had two lanes unless stated, a fixed heap of 3 GB with ZGC, three zones with no added delay, and no TLS. Stubs and load ran on machines of their own, and asked each workflow's home.
The purchase is the [standard one](../docs/performance.md#method), with Zipf items and buyers. Waits are from answer to ack. CPU a purchase is the node processes', as their kernels count it.
Round trips and syncs are as the nodes report them, in whole milliseconds. [steps.csv](experiments/earlier-scale/steps-growing.csv) has all of these for every rate that was held.

## The peak on 12 nodes

Approvals came after 10 s, so 50,000 purchases were live. Each run measured 1.5 million purchases, and none was refused.

| Set | Lanes, shards | p50, p99, worst in ms | CPU a purchase | Round trip, sync |
| --- | --- | --- | --- | --- |
| A | 2, 24 | 21, **57**, 169 | 2.8 ms | 2 ms, 1 ms |
| B | 2, 24 | 55, 126, 451 | 3.6 ms | 5 ms, 3 ms |
| B | 3, 36 | 55, 138, 619 | 4.0 ms | 6 ms, 2 ms |
| B | 4, 48 | 70, 150, 528 | 4.3 ms | 8 ms, 3 ms |

No lane on set A was over 51% busy. Measured from outside, the busiest machines used 87% of their cores on set A, and 97% on set B.

## Growing

50,000 purchases were parked on 3 nodes and 8 shards, and 500 more a second went on throughout. The round trip and the sync took 1 ms.

1. 24 nodes were started. After 21 s the replicas and the leads were spread evenly over all 27.
2. `fermata reshard --shards 64` took 123 s.
3. The parked purchases were approved at once, and all had committed 3.2 s later.

The other 116,186 purchases waited 16 ms at p50, 66 ms at p99 and 537 ms at worst. None was refused.

## Scaling

Three clusters ran side by side, with two shards for each node. Each rate was held for 10 s, and was about 1.2 times the last.

| | Set | 3 nodes | 9 nodes | 27 nodes | Ratios |
| --- | --- | --- | --- | --- | --- |
| CPU a purchase, at 380 a second a node | A | 2.56 ms | 2.75 ms | 2.86 ms | 1.1 in all |
| The same at 680 | A | 1.73 ms | 1.83 ms | 1.85 ms | 1.1 in all |
| The same at 300 | B | 4.12 ms | 4.11 ms | 4.04 ms | 1.0 in all |
| The highest rate with p99 within 100 ms | A | 3,796 | 8,580 | 18,344 | 2.3, 2.1 |
| | B | 2,061 | 4,383 | 8,100 | 2.1, 1.8 |
| The highest within 50 ms | A | 2,056 | 3,422 | 8,369 | 1.7, 2.4 |
| | B | 902 | 1,469 | none | 1.6 |

The ratios are rough. On set A some lower rates missed 100 ms, 3 and 9 nodes were not pushed further, and [stalls of the stubs](growing.md#mistakes-of-the-rig) spoiled the steps after 3,422 in one pass.

## 300 nodes

These runs had 64 shards, and followed each other on one cluster. The round trip took 1 to 2 ms, and a sync 1 ms.

- **The peak.** 1,500,297 purchases waited 26 ms at p50, 82 at p99 and 481 at worst. Of those over 100 ms, 64% had one of two homes, and the worst machine lost 41% of its time to its host.
  No node was set aside as slow. A purchase cost 16 ms of CPU, since nearly idle lanes batch nothing. Measured from outside, the median machine used 34% of its cores.
- **Parked.** The stubs held 1,000,000 answers for 50,000 workflows, and released them at once.
- **Hot item.** 5,000 purchases of one item were approved at once, during the peak. In the 10 s around that, the others had a p99 of 104 ms.
- **Lost coordinator.** One home's leader was frozen with 2,200 commits open.

For the faults, the victims' processes were frozen under load, for 8 s, or 28 s for a zone. So they closed no connection, but their kernels still acknowledged packets.
A purchase is *affected* if it was due in the next 2.5 s and needed a shard that a victim led.

| Waits in ms: p50, p99, worst | 300 nodes, 5,000 a second: affected | Bystanders | 12 nodes of set A, 2,500 a second: affected |
| --- | --- | --- | --- |
| The hottest shard's leader | 4,027, **8,823**, 9,569 | 27, 64, 180 | 26, 776, 893 |
| The control leader | It led no shard | 28, 75, 139 | 14, 747, 850 |
| A zone | 428, **3,722**, 6,332 | 40, 231, 910 | 24, 895, 1,249 |

On 300 nodes, 1,060 purchases were refused in that run. One waited 34 s, until after the zone had returned, and we have not found why.

**The election was not what took long.** The new leader was in place after half a second. But it had led nothing before, and its machine was then saturated for ten seconds, with its lane only a third busy.
[The journal](growing.md#a-leader-that-had-been-idle) has the evidence. On 12 nodes every follower is also a busy leader, and this did not happen.

## The ceiling

The same 300 nodes, with 300 shards. Each rate was held for 12 to 14 s. The median round trip was 3 ms, and a sync 1 to 2 ms.

| Accepted a second | p50, p99 in ms | Refused | The hottest item's shard: p50 | Its lane | CPU a purchase |
| --- | --- | --- | --- | --- | --- |
| 14,937, while some links were broken | 72, 360 | 0.1% | 73 ms | 45% busy | 13.9 ms |
| 19,968 | 63, 173 | none | 63 ms | 50% | 10.0 ms |
| 24,831 | 129, 4,259 | 0.9% | 1,527 ms | 49% | 8.9 ms |
| 31,824 | 105, 6,833 | 0.5% | 1,425 ms | 62% | 6.9 ms |

No rate met 100 ms, and 50,000 was not tried. **The bottleneck is the machines that every other node talks to**: the five control voters, and the leaders of the hottest keys.

- Four nodes made 98% of the refusals that were logged. Two were control voters, and two led hot shards, the hottest item's among them.
- Those four machines were 12 to 20% idle, while the median machine was half idle. The two voters' round trips had grown to between 50 and 150 ms.
- **No lane was the limit.** None was over 64% busy, and Fermata used under one of the three cores on those four. The rest went to the network, and to the host.
- The voters also led shards, since placement does not weigh the work of a voter.

So on such a network, the control voters and the hottest leaders need larger machines, or fewer peers. Neither was tried.
