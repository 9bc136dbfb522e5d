# Growing on real machines

[Another page](first-runs-with-resharding.md) has the results, and [a later one](many-nodes.md) the second attempts. This page has what was tried on the way, and what went wrong.
The machines are those described there.

## Homes picked by a declared key

**Decision: not built.** A purchase commits on three shards: its home, its item's and its buyer's. If a workflow could name the buyer as the key
that picks its home, there would be two. That needs a new form of id in every client, so we first measured the gain without building it:
[the driver](experiments/scale/home-of-buyer.patch) drew ids until one hashed to the buyer's shard.

One cluster of 12 nodes and 24 shards (`fdc610b`) ran the four in this order, at 4,000 purchases a second, for about 14 s each. All were checked.

| Home | p50, p99 in ms | CPU a purchase: node, whole machine | Time lost to the host: median machine, worst |
| --- | --- | --- | --- |
| By id | 17.4, 49 | 3.04, 5.99 ms | 0.7%, 20% |
| The buyer's shard | 22.5, 80 | 2.99, 5.59 ms | 6.5%, 36% |
| By id | 20.4, 50 | 3.04, 6.00 ms | 1.0%, 12% |
| The buyer's shard | 23.7, 71 | 3.05, 5.61 ms | 2.0%, 34% |

It saved none of the nodes' CPU, and 7% of the machines', which includes the network's. The waits were longer, but those two runs also lost more time
to the hosts, so we do not claim that it is slower. We expected more. But the prepares run side by side, so one fewer does not shorten a commit,
and a busy buyer now brings all its workflows to one lane, and not just its prepares.

## Resting is not what the peak waits for

At 5,000 a second, the lanes of 12 nodes were 41% busy, which is where they begin to [rest](waking-less.md). Our guess was that the rest cost the 6 ms by
which the p99 missed. [One cluster](experiments/scale/rest-in-turns.patch) switched between three settings every 10 s (`f5c4bf8`).

| Rest | p50, p99 in ms | p99 of each turn | CPU a purchase |
| --- | --- | --- | --- |
| None | 23.2, 61 | 43 to 76 | 2.66 ms |
| Half | 21.4, 57 | 41 to 65 | 2.65 ms |
| As built | 22.7, 68 | 34 to 93 | 2.58 ms |

The turns of one setting differ more than the settings do, so nothing was changed.

## Placement by load, on a real cluster

- **Weights appear.** At the peak on 12 nodes, one shard got the weight 2, and had a lane to itself. Among 27 nodes, a shard of weight 3 shared a lane when its weight was set, and had it alone 13 s later.
- **New nodes take their share in 21 s.** 24 were started beside 3 under load. After 12 s all had joined, and after 21 s no node had more than one of the 24 replicas or led more than one shard.
- **A hand-over inflates a weight for half a minute.** With 50,000 long polls asked again at the new leaders, four of eight shards got weights of 3 or 4, which fell back within 40 s.
- **After a failure a hot shard may share a lane** until the failed node has its leads back. We saw that for over 40 s after a zone was frozen.

## A leader that had been idle

On 300 nodes and 64 shards (`8587ca9`), freezing the hottest shard's leader cost its purchases up to 9.6 s. On 12 nodes the same fault cost 0.9 s.

| After the freeze | The new leader |
| --- | --- |
| Before it | Its machine was 16% busy, and its lanes 7%. It led nothing. |
| 0.5 s | It was elected. |
| 1 to 3 s | It logged hundreds of links as silent and then as direct again, and relayed their packets meanwhile. |
| 2 to 10 s | Its machine was 84 to 94% busy. The process used 1.4 cores, of which the two lanes had 0.5 to 0.6. It refused 1,448 starts. |
| 14 s | The lanes did more, 0.7 cores, and the process needed only 1.1. |

So most of a core went to something that was not a lane, and then stopped. We think that it was the JIT compiling the leader's code, but we took no profile. New connections to hundreds of
peers, and relaying for them, came on top. [It was fixed later](many-nodes.md). The options were to keep a shard's replicas on nodes that lead other shards, or to let a follower's links to the busiest askers stay open.

The earlier build lost 2 s here, with one lane. We did not run the two side by side, so we cannot say whether this is a regression. The same holds for the peak on 300 nodes, whose p99 was 38 ms then and is 82 now.

## The ceiling is at the nodes with the most peers

We expected the hottest item's lane to be the limit. At 25,000 a second that shard's purchases did wait 1.5 s at the median, but its lane was half idle, and its machine was not.
Our explanation is that its requests come from 300 peers, so few share a write, and the kernel and the tunnels pay for each. We did not count packets.
Batching the hot item's prepares in its lane would then not help. The control voters are in the same position, and placement still gave each of them a shard to lead. That should change first.
Fewer and busier shards might have gone further: 27 nodes of 4 cores, on the other set of machines, carried 18,000 a second at a p99 of 86 ms. We ran only 300 shards.

## Machines or code?

On the second set of machines the peak's median was 55 ms, and not 21. The code had changed in between, so three spare nodes ran both builds in turn, at 1,700 a second. `fdc610b` had a p50 of 53 ms and a p99
of 183, and `8587ca9` 54 and 112. On the first set, `fdc610b` had had a median of 17 to 20 ms at 4,000 a second on 12 nodes. So it was the machines.

`fdc610b` and `f5c4bf8` had a bug that took the priority from resumed workflows. That may have lengthened the waits of every run made with them.

## Mistakes of the rig

- **Stalls of 1 to 6 s that were the stubs'.** In the first scaling pass, 9 and 27 nodes had steps with a p99 of seconds, between steps that were fine. No node's lag, sync or round trip
  showed them. The stubs' heaps had grown from 5 to 8 GB in that minute, and touching fresh memory is slow on these machines. A second pass, on the grown heaps, had none over 0.6 s. The heaps are now fixed.
- **Shares out of step.** A load process that started seconds late held each rate at another time than the others, which split the measured windows. `load --start-at` aligns them, if its time is late enough. With 13 s it was not always, so some rows of [steps.csv](experiments/earlier-scale/steps-growing.csv) lie between two rates.
- **The first growing run could not be checked.** Our script began to keep one stubs' history 40 s late, so the checker saw answers that nobody had sent, and only 45,687 were parked. The run was repeated.

## 100,000 seeds

The same machines then ran the simulation's seeds 3,000,000 to 3,100,019: the first 10,000 at `fdc610b`, and the rest at `f5c4bf8`. None gave a wrong commit or read. [Bugs](bugs.md) says what became of the failures.

| Seeds | What happened |
| --- | --- |
| 136 | On a single node with tiny queues, a page of the change feed crowded out its own requests. `1e32035` fixes that cause. These seeds were not run again. |
| 8 | The seed never returned, since two runs of one workflow [displaced each other in a queue](bugs.md). Fixed. |
| 6 | A migration to the same code was refused, after a call had failed with 400. |
| 5 | One after-commit call stayed pending. |
| 3 | A resharding never ended: 3040018, 3041887 and 3061229. One founder of a new shard was gone for good, and so many others had missed the founding that no majority had seen it. The old shards served on. **Still open.** |
| 2 | A damaged replica was not repaired by the end. |
| 1 | One task read more records than its bound. |
