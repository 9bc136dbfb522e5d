# Growing on real machines

[docs/scale.md](../docs/scale.md) has the results. This page has what was tried on the way, and what went wrong.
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

- **Weights appear.** At the peak on 12 nodes, one shard got the weight 2, and had a lane to itself. That is no test of moving leads, since each lane led one shard anyway.
- **New nodes take their share in 21 s.** 24 were started beside 3 under load. After 12 s all had joined, and after 21 s no node had more than one of the 24 replicas or led more than one shard.
- **A hand-over inflates a weight for half a minute.** With 50,000 long polls asked again at the new leaders, four of eight shards got weights of 3 or 4, which fell back within 40 s.
- **After a failure a hot shard may share a lane** until the failed node has its leads back. We saw that for over 40 s after a zone was frozen.

## Mistakes of the rig

- **Stalls of 1 to 6 s that were the stubs'.** In the first scaling pass, 9 and 27 nodes had steps with a p99 of seconds, between steps that were fine. No node's lag, sync or round trip
  showed them. The stubs' heaps had grown from 5 to 8 GB in that minute, and touching fresh memory is slow on these machines. A second pass, on the grown heaps, had none over 0.6 s. The heaps are now fixed.
- **Shares out of step.** A load process that started seconds late held each rate at another time than the others, which split the measured windows. `load --start-at` now aligns them.
- **The first growing run could not be checked.** Our script began to keep one stubs' history 40 s late, so the checker saw answers that nobody had sent, and only 45,687 were parked. The run was repeated.

## 100,000 seeds

The same machines then ran the simulation's seeds 3,000,000 to 3,100,019: the first 10,000 at `fdc610b`, and the rest at `f5c4bf8`. None gave a wrong commit or read.

| Seeds | What happened |
| --- | --- |
| 136 | On a single node with tiny queues, a page of the change feed crowded out its own requests. Fixed in `1e32035`. |
| 8 | The seed never returned, since two runs of one workflow [displaced each other in a queue](bugs.md). Fixed. |
| 6 | A migration to the same code was refused, after a call had failed with 400. |
| 5 | One after-commit call stayed pending. |
| 3 | A resharding never ended: 3040018, 3041887 and 3061229. One founder of a new shard was gone for good, and so many others had missed the founding that no majority had seen it. The old shards served on. **Still open.** |
| 2 | A damaged replica was not repaired by the end. |
| 1 | One task read more records than its bound. |
