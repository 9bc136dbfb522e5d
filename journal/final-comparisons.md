# The last comparisons

These are all runs behind the manual's figures, the worse ones too. They replace [those of `ffe18162`](earlier-figures-ffe18162.md). Each table is from 32-vCPU AMD EPYC virtual machines that ran nothing else.
Every result was checked, and none was wrong. Waits are from answer to ack, in ms. Missed targets are in bold.

## Against `c80dc072`

`bench --peers --warm-up 28 --duration 8 --trials 4 --from fermata=4000`, in this order. The first two runs of `67ac322a` went on to [the peers](../docs/performance.md#beside-restate-and-dbos); there was no time for a third.

| Build | The CPUs waited for the host, s | Sustained | CPU there | At 2,000: p50, p99, CPU | At 25: the same | The search: rate and p99 |
| --- | --- | --- | --- | --- | --- | --- |
| `c80dc072` | 1 | 3,384 | 2.80 | 16.3, 26.9, 3.57 | 3.6, 5.3, 18.9 | 4,000 96; 3,200 47; 3,578 113; 3,384 49 |
| `67ac322a` | 3 | 4,729 | 2.14 | 5.7, 10.9, 3.50 | 3.9, 5.2, 17.6 | 4,000 38; 5,000 64; 4,472 38; 4,729 47 |
| `c80dc072` | 1 | 2,530 | 2.99 | 12.1, 22.7, 3.28 | 3.3, 5.3, 15.5 | 4,000 141; 3,200 70; 2,000 20; 2,530 28 |
| `67ac322a` | 2 | 3,783 | 2.41 | 5.4, 11.1, 3.34 | 3.7, 5.6, 17.1 | 4,000 55; 3,200 21; 3,578 23; 3,783 24 |
| `c80dc072` | 299 | 1,250 | 5.06 | 65.9, 178, 3.94 | 3.4, 6.4, 18.2 | 4,000 8,090; 3,200 259; 2,000 61; 1,250 12 |
| `67ac322a` | 15 | 3,384 | 2.75 | 6.6, 15.7, 3.69 | 3.6, 11.4, 19.6 | 4,000 76; 3,200 35; 3,578 52; 3,384 37 |

The host starved the old build's third run, so that pair gives no ratio. Its second search ended with a gap of 26%, which flatters us.

| | Stage 1's target | Stage 2's | Measured |
| --- | --- | --- | --- |
| Highest rate within 50 ms | 1.6 times | 3 times | **1.40, 1.50** |
| CPU a purchase there | 0.65 times | 0.35 times | **0.76, 0.81** |
| p99 at 2,000 a second | 12 | 8 | 10.9, 11.1, **15.7** |
| p99 at 70% of the highest rate, over ten minutes with purging | 30 | 20 | 19.95, but over five minutes |
| Allocated for a purchase | 400 KB | 100 KB | **446** |
| From a cold start to 1,000 a second within 50 ms | 15 s | 10 s | 14.9, 14.8, **16.0, 16.0**, in [the compilers' trials](jvm.md), before namespaces and not beside the old build |

**No target of stage 2 is shown to be met, and most of stage 1 are missed.** At 2,000 a second both builds take the same CPU, and at 4,000 the new one a tenth less. What was gained is the wait, which is halved, and so the rate that fits within 50 ms.

## Five minutes with purging

One run of `ba4ad09a`, which has the same nodes as `67ac322a`, at 2,650 a second: 70% of the median above. Journals were kept for 30 s, and outcomes for two minutes. There was no time for ten minutes.
The p50 was 6.9, the p99 19.95, the p99.9 50 and the longest 124. None of 866,752 purchases was wrong, and none in the window refused. Each took 3.06 ms of CPU, allocated 451 KB, wrote 23.7 KB and left 4.5.

## Against the baseline

In turn, at 1,000 a second on 12 cores, with 25 s of warm-up and a window of 6 s. The baseline had 8 shards, and its driver was given ZGC, as today's has. Nothing was refused.

| | CPU ms | p50 | p99 |
| --- | --- | --- | --- |
| The [baseline](baseline.md), `0c13fd8` | 5.55, 5.32, 5.24 | 9.3, 9.2, 8.7 | 40, 41, 33 |
| `ba4ad09a` | 4.81, 4.88, 4.92 | 3.5, 3.6, 3.5 | 8.7, 8.0, 7.6 |

## The scenarios

Each ran once, so a difference under a fifth says nothing. To fit the time, two ran at once, each on half of the machine, and they shared its disk. [The manual](../docs/scenarios.md) has the options.
`c80dc072` had 12 shards for its four lanes a node, where the new builds had 9. Only `b781c416` has namespaces. It also had half as many compiler threads, which [was undone](jvm.md).

| Scenario | Figure, and target | `c80dc072` | New | Build |
| --- | --- | --- | --- | --- |
| `death-at-peak`, `reset` | p99 just after, 500; of bystanders, calm + 50; worst of those not talking to it, 1,000 | **1,458; 272; 1,544** | **1,126; 192; 1,695** | `a8f493be` |
| | p99 until all are led, 2,000; longest, 5,000 | 1,312; 1,841 | 1,026; 1,695 | |
| `silent` | As above | **1,858; 194; 2,546** | **1,385; 115; 1,452** | `a8f493be` |
| | | 1,810; 2,546 | 1,285; 1,574 | |
| `hot-item`: enough, scarce, crossed, HTTP/1.1 | Settled, 1 s | 0.73, **1.07**, 0.90, 0.52 | 0.91, 1.00, **1.07**, 0.62 | `a8f493be` |
| | Others' p99, 100 (250 for the last) | 89, **145, 115**, 133 | **108, 120, 133**, 110 | |
| `work-queue` | Jobs a second; CPU ms a job | 6,969; 0.95 | 5,757; 0.98 | `a8f493be` |
| `lost-coordinator`, and its successor | Outcomes, holds gone, 3 s | 1.64, 2.31; 1.93, 2.59 | 1.59, 2.25; 1.66, 2.54 | `a8f493be` |
| `overload`, both builds at once on 9 cores each; the CPUs waited 71 s for the host | Sustained; committed in the flood | 1,935; 2,796 | 2,475; 3,683 | `b781c416` |
| | From a sent approval: p50, p99, longest | 158, 353, 18,645 | 100, 169, 265 | |
| | Recovery, 10 s | **16** | **13** | |
| `mass-approval` | All answered, 45 s; slowest ack, 3 s | | 17.0; **6.4** | `cd86d90c` |
| `reservations`, eight sales | The last within 1 s | | 3.75, 1.02, 1.06, 0.82, 0.71, 0.72, 0.62, 0.51 | `42f6c63f` |
| `hot-counter` | Most rewinds, 3 | | 2, in 24.3 s | `42f6c63f` |
| `cold-cluster` | p99, three times the calm 8 | | **258** | `cd86d90c` |
| `drain` | Leads gone, 2 s | | 0.15 | `cd86d90c` |
| `sick-node`, `delay`: shard and control leader | p99 in the first 5 s; then, 33 | | 222, 206; 14.4, 13.1 | `b781c416` |
| `throttled` | The same, 30 | | 266, 276; 12.9, 12.7 | `b781c416` |
| `zones` | Round trips, 3.5 | | 3.13 | `b781c416` |
| `regions` | Round trips, 4.5; worst in the outage, 3,000 | | 3.67; 1,039 | `b781c416` |

**The work queue and three of four crowds were about a fifth slower than before.** Both fill every lane for a moment, and a node now has three where it had four. That is a guess, from one run.

`zones` and `regions` first ran out of our time limit, in five tries with 10,000 keys, and looked like a stall. The driver fills and reads back all accounts in 480 requests, one after the other,
and each crosses the slow links several times. With `--keys 500` both finished.

Not run again: lost packets and slow disks, pauses, stalls, long histories, suppliers, outages, migration, resharding, sleepers, the soak, and the cost of triggers, tracing and a backup. The manual no longer gives figures for them.

## Options

`b781c416` at 2,000 a second, two at once as above.

| | p50, p99 | CPU ms | KB allocated |
| --- | --- | --- | --- |
| Plain | 7.9, 25 | 4.00 | 446 |
| `--tls` | 9.4, 33 | 4.29 | 530 |
| `--calls http` | 8.1, 69 | 4.06 | 446 |
| `--lines 3` | 9.4, 31 | 4.16 | 506 |
