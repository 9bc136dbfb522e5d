# The manual's figures, and their builds

This is about [the figures that the manual once had](earlier-figures-ffe18162.md); [the last comparisons](final-comparisons.md) have today's. It keeps which build each was of, and the comparisons that were cut.
Nothing was measured again after `ffe18162`. [The fixes up to `9fa85229`](cost-of-the-fixes.md) added about 5% of CPU, 1 to 3 ms of latency and 39% of
disk writes, and later changes were not measured at all.

| Figures | Build | The whole record |
| --- | --- | --- |
| `performance.md`, `scenarios.md`, `slow-nodes.md` | `ffe18162` | [Commands and output](experiments/scenarios/ffe18162.txt); [the choice of method](peers.md) |
| What options cost | See the records | [TLS](earlier-performance-runs.md#with-tls); [triggers and tracing](earlier-figures-ffe18162.md#comparisons); [a backup](backup.md#what-it-costs-the-purchases) |
| Very large commits; the largest shard, and tuples on disk | See the records | [Costly requests](costly-requests.md); [large shards](large-shards.md#three-replicas-on-machines-with-less-memory-than-data) |
| In `steps.csv`: peak, ceiling | `4ab5ebf7` | [Many nodes](many-nodes.md) |
| In `steps.csv`: scaling-warm-up, scaling | `d129c86f` | [Many nodes](many-nodes.md) |

The passages below stood in those pages, as they are here.

## From `performance.md`

**At a high load this is slower than `d5e6845`.** Run in turn on one machine at 4,500 a second, it took [24% more CPU](earlier-figures-ffe18162.md#comparisons), and had a longer tail.

All figures on this page are of commit `ffe18162`.

At 4,500 a second, run 2 had a p99 of 49.9 ms there, and five of six [other runs](earlier-figures-ffe18162.md#comparisons) at that rate, after a cold start, had over 50.

The peers did better in some [earlier runs](earlier-performance-runs.md). Against Restate's 378 a second and 29.2 ms, the ratios are 9.0 and 11.1.
Against DBOS's 256 a second, 42.3 ms and median of 15.0 ms, they are 13.3, 16.1 and 3.4.

- [The last comparisons](earlier-figures-ffe18162.md#comparisons) are with `d5e6845`, with the baseline `0c13fd8`, and with triggers, a feed reader and tracing switched on.
- [The runs at `e4285b24`](earlier-performance-e4285b24.md) have ten minutes on 12 cores, the bytes kept for a finished purchase, and two settings that trade one cost for another. None of these was repeated.
- [Earlier runs](earlier-performance-runs.md) have TLS, many reads and larger purchases. They were not repeated either.

## From `scenarios.md`

All figures are of `ffe18162`. Each ran once, on an 8-core virtual machine with **6 cores for all nodes** and 2 for the driver. That is half of what the targets assume, so purchases ran at lower rates. Crowds had
their full size, unless a row says otherwise. [The record](experiments/scenarios/ffe18162.txt) has each command and all its figures. [Slow nodes](../docs/slow-nodes.md) has the deaths under load.
The journal has [runs on 12 cores](earlier-scenario-runs-mixed.md) of slightly earlier commits, and [older ones](earlier-scenario-runs.md).

Nearer to saturation, clients that never back off once kept a cold cluster overloaded. [That is fixed](bugs/73-cold-cluster-stays-overloaded.md), but these runs are from before.

## From `slow-nodes.md`

All figures are of `ffe18162`, from the scenarios of `./fermata bench`. Each ran once, on an 8-core virtual machine with **6 cores for all nodes** and 2 for the driver. That is half of what the targets assume,
and a node that is killed or restarted there competes with the others. [Earlier runs on six machines](earlier-slow-node-runs.md), over a real network, met the targets for deaths. They were not repeated.

## From `scale.md`

| Test | Target | Result | | Commit | Round trip, sync in ms |
| --- | --- | --- | --- | --- | --- |
| [The peak on 12 nodes](earlier-scale-page.md#the-peak-on-12-nodes), for five minutes | p99 within 50 ms | 108 ms | **missed** | `4ab5ebf7`¹ | 4.5, 2 |
| [Growing](earlier-scale-page.md#growing) from 3 nodes and 8 shards to 27 and 64 | 50,000 parked purchases all finish | All did | met, not repeated | `fdc610b` | 1, 1 |
| [Scaling](earlier-scale-page.md#scaling): CPU a purchase on 27 nodes | Within 1.5 times that on 3 | 1.0 times | met | `d129c86f` | 3 to 6, 2 to 2.5 |
| Scaling: the rate within 100 ms | 2.5 times for each tripling | 1.5 and 1.4 times | **missed** | `d129c86f` | 2 to 6, 1 to 2.5 |
| [300 nodes](earlier-scale-page.md#300-nodes): a million suspended branches | All finish | All, in 7.0 s | met | `4ab5ebf7` | 2, 1 |
| The peak, for 110 s | p99 within 50 ms | 68 ms | **missed** | `4ab5ebf7` | 2, 1 |
| A hot item | 5,000 purchases settle in 1.5 s | 0.94 s | met | `4ab5ebf7` | 2, 1 |
| A lost coordinator | 2,000 open commits end in 3 s | Up to 2,200 in 1.9 s | met | `4ab5ebf7` | 2, 1 |
| A control member is lost | p99 within 1 s | 78 ms | met | `4ab5ebf7` | 2, 1 |
| The hottest shard's leader is lost | Affected p99 within 1 s | 0.65 s | met | `4ab5ebf7` | 2, 1 |
| A zone is lost | Affected p99 within 2 s | 1.4 s | met | `4ab5ebf7` | 2, 1 |
| [The ceiling](earlier-scale-page.md#the-ceiling) on 300 nodes | 50,000 a second within 100 ms | 20,000 at 80 ms; 50,000 at 1.6 s | **missed** | `4ab5ebf7` | 2 to 3.5, 1 |

¹ Before its last rebase, so without `0ac83871`, which concerns only large commits.

Earlier builds had a p99 of 57 and of 126 ms at the peak, on two other sets.

Three rehearsals of 40 to 70 s on another set, with an earlier form of this code, had medians of 29, 31 and about 58 ms. The two that were checked had a p99 of 113 and 67.

This was run only at `fdc610b`, when replicas were still spread over all nodes.

**These ratios are worse than an earlier build's** 2.3 and 2.1, and its 2.1 and 1.8 on other machines. We did not run both builds on one set, so a regression is not ruled out. Three causes are known.

- **That build set busy machines aside** for their lost time, which overloaded their neighbours. The 9 nodes were 8 for five of their steps. [This has been corrected](many-nodes.md#a-machine-that-loses-time-to-its-host), but the scaling was not run again.

An earlier build, which ran them on all 300 nodes, took 4.5 s.

That build put the shards on 279 nodes, and the control voters on five others.
**Since `f3f3ffa3`, so many shards are spread over all 300**, and voters share their machines with shards. That layout was not measured. The layout of 64 shards is unchanged.

The journal has [why things are as they are](many-nodes.md), and the runs of earlier builds: [the last](first-runs-with-resharding.md), and [those before](earlier-scale-runs.md).

## From `sizing.md`

The p99 of 5,000 purchases a second on 12 nodes was 108 ms; earlier builds had 57 to 126 ms on other machines.

On 4 cores, two lanes did a little better than three or four, in one run each of an earlier build. The p99 that doubled with a round trip of 5 ms was an earlier build's too.
