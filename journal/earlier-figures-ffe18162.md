# The manual's figures at `ffe18162`

These passages stood in the manual until [the last comparisons](final-comparisons.md) replaced them. Most are of `ffe18162` ([which exactly](figures-and-their-builds.md)).
The reservations and the mass approval are of later builds. Scenarios ran once, on an 8-core machine with 6 cores for all nodes. Missed targets are in bold.

## Results

**Beside the peers, three nodes on 12 cores sustained 3,405 purchases a second at 2.6 ms of CPU each**, in the worst of three runs. The other two sustained 4,500 at 2.1 to 2.2 ms.
Against the peers' best results in those runs, the worst run has 10 times the rate for a twelfth of the CPU. At 25 purchases a second the CPU ratio is only 3.6,
and the median wait is a quarter.

The three runs followed each other on a 32-vCPU AMD EPYC virtual machine that ran nothing
else. Its host had other tenants, and made its CPUs wait 3, 3 and 13 s in all, in runs of about 445 s. No system gave a wrong result.
The warm-up and the trials were shorter than the defaults, equally for all systems.

```sh
./fermata bench --peers --warm-up 28 --duration 8 --trials 4 --from fermata=3600,restate=320,dbos=220
```

| Figure | Run | Fermata | Restate | DBOS | Over the better peer | Target |
| --- | --- | --- | --- | --- | --- | --- |
| Sustained purchases a second | 1 | 4,500 | 338 | 233 | `rateRatio` 13.3 | 25: **MISSED** |
| | 2 | 4,500 | 320 | 246 | 14.1 | |
| | 3 | 3,405 | 338 | 186 | **10.1** | |
| CPU a purchase, at that rate | 1 | 2.10 ms | 33.2 ms | 46.2 ms | `cpuRatio` 15.8 | 30: **MISSED** |
| | 2 | 2.15 ms | 33.7 ms | 43.8 ms | 15.7 | |
| | 3 | 2.62 ms | 33.3 ms | 56.6 ms | **12.7** | |
| CPU a purchase, at 25 a second | 1 | 19.7 ms | 82.6 ms | 79.5 ms | 4.0 | |
| | 2 | 18.7 ms | 78.0 ms | 79.1 ms | 4.2 | |
| | 3 | 21.8 ms | 82.2 ms | 79.3 ms | **3.6** | |
| Answer-to-ack p50, at 25 a second | 1 | 3.88 ms | 62.8 ms | 18.0 ms | `waitRatio` 4.64 | 2: met |
| | 2 | 3.76 ms | 62.0 ms | 17.2 ms | 4.57 | |
| | 3 | 4.36 ms | 59.7 ms | 18.7 ms | **4.29** | |

The worst ratios are bold. 4,500 a second is at the edge: run 2 had a p99 of 49.9 ms there, and five of six other runs at that rate, after a cold start, had over 50.

| Fermata's worst run over a peer's best | Restate | DBOS |
| --- | --- | --- |
| Sustained rate | 10.1 | 13.8 |
| CPU a purchase, at the sustained rate | 12.7 | 16.7 |
| CPU a purchase, at 25 a second | 3.6 | 3.6 |
| Answer-to-ack p50, at 25 a second | 13.7 | 3.9 |

| Run 3, Fermata's worst, in milliseconds | Fermata | Restate | DBOS |
| --- | --- | --- | --- |
| **At each one's sustained rate** | | | |
| Answer-to-ack p50 / p99 / p99.9 | 23.7 / 38.3 / 48.3 | 217 / 671 / 782 | 86.7 / 752 / 991 |
| Submit-to-first-call p50 / p99 | 19.8 / 30.8 | 29.5 / 93.9 | 30.1 / 772 |
| Read p50 / p99 | 18.8 / 53.3 | 222 / 438 | 3.87 / 43.7 |
| **At 25 a second** | | | |
| Answer-to-ack p99 | 7.79 | 129 | 50.7 |
| Submit-to-first-call p50 | 3.18 | 6.69 | 9.66 |
| Read p50 | 2.20 | 58.4 | 1.74 |

DBOS has the faster reads. The floor was 0.29 to 0.32 ms of CPU for a purchase's HTTP exchanges alone, and 1.3 to 1.4 ms for two replicated writes.
The driver and the stubs used at most 3.1 of their 20 cores at the sustained rates.

The plots show [run 3](experiments/earlier-peers/ffe18162/peers-third.json). [Run 1](experiments/earlier-peers/ffe18162/peers-first.json) and [run 2](experiments/earlier-peers/ffe18162/peers-second.json) have their trials in the same form.

![Answer-to-ack p99 against load, for the three systems](experiments/earlier-peers/ffe18162/peers-p99.svg)

![Median answer-to-ack against load](experiments/earlier-peers/ffe18162/peers-p50.svg)

![CPU a purchase against load](experiments/earlier-peers/ffe18162/peers-cpu.svg)

### What a purchase costs

The rows marked † are from 8-core virtual machines with **6 cores for the three nodes**, half of what the targets assume. Those with one figure are one run.
They ran `./fermata bench --shards 6 --warm-up 35` with the row's `--rate`, and `--terms-bytes 4096` for the large quotes. The ten minutes added
`--duration 600 --node-flag=--journal-retention=30s --node-flag=--outcome-retention=2m`.

| | Measured | Target | |
| --- | --- | --- | --- |
| Bytes written for each byte of answers that trickle in (`bench trickle`) † | 2.9 | 5 | met |
| Bytes written for a purchase on all replicas, at 4,500 a second | 18.0 to 20.2 KB | 20 KB | met in two runs of three |
| The same at 25 a second, where each sync fills a block † | 124 to 127 KB | | |
| Sustained rate, with a p99 within 50 ms | [Above](#results) | 9,000 | **MISSED** |
| CPU a purchase at that rate | Above | 1.0 ms | **MISSED** |
| CPU a purchase at 25 a second | Above | about 11 ms | **MISSED** |
| Quotes of 4 KB, at 1,000 a second in place of 2,000 † | p99 742 ms, none refused | 50 ms | **MISSED** |
| Ten minutes at 1,000 a second, with purging at work † | p99 70 ms, longest 190 ms, none refused; 2.9 ms and 20.7 KB a purchase | 50 ms | **MISSED** |

### What options cost

Each is `./fermata bench` on three nodes with 12 cores, in turn with runs that lack the option.

| With | Purchases a second | CPU a purchase | Median answer-to-ack |
| --- | --- | --- | --- |
| TLS and tokens (`--tls`), in two short runs | 2,000 | Up to 6% more | 1 to 4 ms more |
| A schedule, a consumer, an expiry and a reader of the change feed | 1,000 | 17% more | 0.5 ms more |
| Those, and every workflow [traced](../docs/tracing.md) | 1,000 | 22% more | 1.1 ms more |

A [backup](../docs/backup.md) of 160 to 230 MB took 3 to 4 s beside `./fermata load --rate 1000`, and raised the p99 from about 23 ms to 41 and 97 ms meanwhile.

## Long histories, contention and a lost coordinator

| Scenario | Target | Measured |
| --- | --- | --- |
| `long-history`: 40,000 matches, 400,000, shared | At most 1,000 events replayed | 0, 373, 11 |
| | Running again within 2 s of the kill | 0.73, 0.78, 1.49 s |
| | Ten times the history costs at most 1.5 times | 1.07 times |
| `hot-counter` | All 5,000 commit, with at most 3 rewinds each, and no answer is fetched again | Yes, in 32 s, with 1.0 |
| `work-queue` | 100,000 jobs done once, under 5% rewinds | Yes, without a rewind, at 4,711 a second |
| | A take costs the same as with 1,000 jobs | 0.66 times |
| `lost-coordinator`: one death, the successor too | 2,000 in flight; all outcomes within 3 s | 2,200; 2.19, 1.80 s |
| | All holds gone within 3 s | 2.89, **3.47 s** |

Long histories read the same tuple, or keep theirs private. A workflow that takes more than about 100,000 *different* tuples is
halted, with a message that says so ([limits](../docs/limits.md#one-workflow)).

## Suppliers, outages, migration and resharding

These ran with `--rate 250`, and all but `migration` with `--warm-up 35`. `service-outage` had `--scale 0.5`. The variants of `reshard` are `calm`, `deaths` and `hasty-deaths`.

| Scenario | Target | Measured |
| --- | --- | --- |
| `unfriendly-suppliers` | Every purchase commits, and no call has two keys | Yes |
| | p99 within twice that with polite stubs | **3.3 times**: 71 ms against 21 |
| `migration` | 50,000 within 60 s, with a node killed, and no call repeated | 38 s, and none. Other purchases' p99 was 95 ms, against 27 |
| `service-outage`, of 2 minutes at 500 commits a second | Every call is delivered | Yes; the backlog within 4.3 s |
| | Purchases' p99 within twice the calm one: in the outage; while the backlog is sent | 0.93; **3.8 times**, which is 112 ms |
| `reshard` from 8 shards to 64, with 50,000 parked | No purchase waits for 1 s | 0.25 s at most. It took 85 s |
| The same with 26 deaths, each after recovery | All that were parked commit | Yes. It took 504 s. The p99 was 2.4 s, and 4,729 purchases were refused |
| The same with 9 deaths that do not wait for recovery | The same | Yes. It took 186 s. **The p99 was 63 s**, the longest wait 80 s, and 7,948 were refused. This variant has no target for waits |

## Size and time

The options were `--variant tuples` and `timers` for `takeover`, `--rate 250 --duration 600` for `sleepers`, `--rate 250 --duration 900` for `soak`, and `--rate 200 --scale 0.15` for `large-shard`.

| Scenario | Target | Measured |
| --- | --- | --- |
| `takeover`: a million sleepers on one shard, three kills | Gaps in commits, and wakes, within 2 s | 0.43 and 0.76 s at most, on tuples and on timers |
| `sleepers`: a million branches, for 10 minutes in place of 30 | At most 1 KB a branch, and 0.1 core a node | 41 bytes live, 498 resident; 0.06 |
| | Commits within 10 s of a full restart, and all finish | 4.5 s; all 50,000 |
| `soak`, for 15 minutes in place of 30 | Memory and disk grow at most 1.15 times | 1.01 and 1.14 times. The p99 was 445 ms and the longest wait 3 s, for no known reason |
| `large-shard` at 3.5 GB on disk in place of 20 | A rebuild and a backup finish, both at once | In 86 and 75 s. The p99 was 131 ms, against 44, and 33 purchases were refused |

**No shard has had 20 GB of tuples.** The largest had 8.6 GB.

## Crowds

`hot-item --rate 250 --warm-up 35` approves 5,000 purchases of one item at once, beside 250 others a second.

| | Settled, within 1 s | Other purchases' p99, within 100 ms |
| --- | --- | --- |
| Enough stock, which runs first | **1.24** | **116** |
| Scarce | **1.08** | **136** |
| Hot buyer | 0.79 | 79 |
| Crossed | 0.81 | 80 |
| Lacking funds | 0.75 | 71 |
| Readers | **1.17** | **108** |
| 4,000 over HTTP/1.1, where the p99 may be 250 ms | 0.85 | **311** |

`reservations` submits 5,000 purchases at once that all [reserve](../docs/reservations.md) one item, of which there are 1,000. Every loser is to be told within 1 s.
On one machine with 32 cores that took 0.50 to 0.86 s, and **2.23** s on cold nodes.

Very large commits delay others on their shard too. With three nodes on four cores, a stream of commits that each put on 80,000 keys left gaps of up to 1.7 s.

## A mass approval

`mass-approval` parks 50,000 purchases of 20 branches, kills and restarts all nodes, and 30 s later posts the million answers in waves, 8,192 at a time and the approvals last. One buyer runs dry, and other purchases go on.
These runs had 24 cores of a quiet machine: `--rate 1000 --shards 12 --server-cores 0-17 --driver-cores 18-23 --loops 3`.

| Target | `by-service`: all quotes in one wave | `by-supplier`: 18 waves of quotes |
| --- | --- | --- |
| All answered within 45 s | 17.9 s, of which the approvals took 6.6 | 40.4 s, and 6.5 |
| Each ack within 3 s of the sending of its last answer | **6.2 s**; the median was 1.9 | **6.2 s**; 1.5 |
| No accepted purchase times out, or aborts for no reason of its own | None | None |
| None for the other purchases' p99 and refusals | 5.0 s; 508 | 4.7 s; 1,153 |

## Stalls

The target: at 70% of the sustained load, nothing is refused and the p99 is within 50 ms from 10 s after a freeze of 2 s. A cold start gets 20 s more.
Each run first searches for its sustained rate, from `--rate 1000` (700 for `reads`, 300 for `large`). Clients repeat refused reads, and in `stall-requests` all refused requests.

| Scenario and variant | Sustained a second | p99 in ms after the cold start; one node frozen; all frozen |
| --- | --- | --- |
| `stall`, `standard` | 688 | **57**; 39; 24 |
| `stall`, `reads` | 525 | 34; 27; 28 |
| `stall`, `large` | 281 | 37; 22; 15 |
| `stall`, `given`, with `--rate 1250 --reads 4 --keys 20` | Not searched. Probably less than was offered | **45,253; 2,779; 75** |
| `stall-requests`, `every-key` | 1,728 | 37; 49; 33 |
| `stall-requests`, `transactions` | 4,300 | **50.6**; 48; 44 |
| `stall-requests`, `children` | **None**: its first rate, 1,000, had a p99 of 81 ms | Not reached |

`overload --rate 1000 --warm-up 35` sustained 1,525 a second. Under three times that it refused the excess early, and recovered 6 s after the flood, but **memory grew 1.43 times**, where 1.25 is allowed.
With a silent supplier, and with a slow disk, it met all its targets.

## Slow and dead nodes

Each is a scenario of `./fermata bench NAME --rate 500 --warm-up 35`, with another rate where a row gives one.
`return` and `cold-cluster` had the default warm-up. Each ran once, on an 8-core virtual machine with **6 cores for all nodes** and 2 for the driver.
That is half of what the targets assume, and a node that is killed or restarted there competes with the others.

Figures are answer-to-ack in ms. Every run was [checked](../docs/promises.md), and no wrong result was found. Missed targets are in bold.

### One slow node

The target of `sick-node` is a p99 within twice the calm one plus 10 ms, from 5 s after the fault starts. It was met in every case. Each fault lasted 20 s, and nothing was refused after its first 5 s.

| The node has (`--variant`) | Calm p99 | Shard leader: p99 in the first 5 s; then | Control leader: the same |
| --- | --- | --- | --- |
| 50 ms of delay on what it sends (`delay`) | 82 | 423; 133 | 249; 114 |
| 5% loss (`loss-5`) | 130 | 236; 112 | 331; 108 |
| 20% loss (`loss-20`) | 85 | 831; 139 | 1,102; 101 |
| Syncs that take 400 ms (`slow-disk`) | 87 | 141; 103 | 125; 111 |
| 20 ms of each 100 on its processor (`throttled`) | 81 | 1,159; 95 | 1,026; 94 |

### Deaths, pauses and distance

| Fault | Target | Measured |
| --- | --- | --- |
| All nodes have 50 ms of delay for 2 minutes (`sick-node --variant all-slow`) | No flapping | No lead moved |
| A node is slow and well by turns of 4 s, 15 times (`sick-node --variant by-turns`) | At most 9 changes of leader | **10**. The p99 was 251 |
| Ten silent deaths of a leader, at 1,000 a second (`death-at-peak --variant silent`) | Affected: p99 500, worst 1,000 | **1,775; 2,051.** 17,150 purchases were refused, and 225,984 committed |
| Ten kills, at that rate (`--variant reset`) | The same | **1,454; 2,021.** 8,474 were refused |
| The same: purchases that needed none of the dead node's shards | At most 50 ms more | **p99 from 48 to 233, and from 33 to 357** |
| Twelve pauses of 100 to 400 ms (`pauses`) | No call lost or repeated | None |
| A killed node returns (`coming-and-going --variant return`) | p99 within 3 times calm (42) | 96 |
| The whole cluster starts cold (`--variant cold-cluster`) | The same (38), and nothing refused | **3,910, and 1,584 refused** |
| `drain` of one node in four, at 250 a second (`--variant drain --nodes 4`) | Leads gone within 2 s | 0.6 s |
| Three zones 60 ms apart, at 250 a second (`zones`) | Median within 3.5 round trips | 3.48 asking the home, 4.3 through any node |

## Sizing

These are from an earlier build, on [such virtual machines](../docs/scale.md#the-machines). [Scale](../docs/scale.md) has this build on six, which were too few for 5,000 a second, and on 75.

| Purchases a second | Nodes | Shards | p99 that was measured | Disk on each node, for each day that is kept |
| --- | --- | --- | --- | --- |
| 10 | 3 of 2 cores and 4 GB | 8, the default | Not run on these machines | 1.5 GB |
| 500 | 3 of 4 cores and 8 GB | 6, with `--lanes 2` | 29 ms at 540; 53 ms at 450 while the JVMs were cold | 72 GB |
| 5,000 | 12 of 4 cores and 8 GB | 24, with `--lanes 2` | 108 ms | 180 GB |
| 5,000, with room to spare | 27 of the same | 54 | 60 ms at about 4,700, for 12 s | 80 GB |

At the peak, 300 nodes cost over three times the CPU of 12. On 4 cores, two lanes did a little better than three or four, in one run each.
The p99 doubled on machines whose round trip was 5 ms and not 2.

## Comparisons

Each table has all its runs, made in turn on one machine. Every result was checked, none was wrong, and nothing was refused. Waits are from answer to ack.

### Against `d5e6845`

**The new code takes 24% more CPU at 4,500 a second.** Three nodes with 12 shards had 12 cores of a quiet 32-vCPU machine, 28 s of warm-up and a window of 6 s.
The host made the first run of `ffe18162` wait 27 s, and the others at most 5.

| 4,500 a second | CPU ms | p50 ms | p99 ms |
| --- | --- | --- | --- |
| `d5e6845` | 1.86, 1.74, 1.77 | 24, 22, 21 | 38, 35, 49 |
| `ffe18162` | 2.28, 2.14, 2.25 | 67, 25, 28 | 169, 70, 56 |

`d5e6845` has no `--then`, so the two could not be compared at light loads on a warm cluster. They ran from a cold start, with 6 shards on 6 cores of an 8-core machine,
and 35 s of warm-up at the same rate. There the new code took 14% more at both rates. At 25 a second the compilers were still at work.

| | 1,000 a second: CPU ms | p99 ms | 25 a second: CPU ms | p50 ms |
| --- | --- | --- | --- | --- |
| `d5e6845` | 2.67, 2.38, 2.49 | 57, 32, 41 | 37.9, 35.4, 38.1 | 7.2, 7.2, 7.1 |
| `ffe18162` | 2.93, 2.82, 2.85 | 70, 54, 60 | 40.9, 44.2, 41.7 | 8.7, 9.6, 8.7 |

`4ab5ebf7`, a few fixes before `ffe18162`, ran alone on 12 cores with `--rate 4500 --then 1000,25`. `d5e6845` had taken 6.1 to 6.3 ms and 19 to 25 ms at the light loads, [on another machine](cost-of-a-purchase.md#the-result).

| Purchases a second | CPU ms | p99 ms | KB written |
| --- | --- | --- | --- |
| 4,500 | 2.12, 2.06, 2.17 | 66, 49, 113 | 17, 16, 18 |
| 1,000 | 4.68, 5.03, 5.35 | 6.3, 7.1, 7.9 | 34, 34, 34 |
| 25 | 14.3, 20.4, 19.9 | 4.7, 7.1, 6.4 | 71, 73, 77 |

### Against the baseline, and with the optional features in use

At 1,000 a second, with 8 shards on 12 cores, 30 s of warm-up and a window of 8 s. The baseline's driver was given ZGC, as today's has.

| | CPU ms | p50 ms | p99 ms |
| --- | --- | --- | --- |
| The [baseline](baseline.md), `0c13fd8` | 5.38, 5.05, 5.44 | 9.2, 9.1, 10.4 | 42, 42, 109 |
| `4ab5ebf7` | 4.94, 5.10, 4.71 | 3.6, 3.8, 3.4 | 8.4, 8.3, 7.7 |
| With a schedule, a consumer, an expiry and a reader of the change feed | 5.69, 5.79, 5.78 | 3.9, 4.3, 4.1 | 8.3, 9.7, 8.8 |
| And with every workflow traced | 5.80, 6.20, 5.98 | 4.2, 5.3, 4.5 | 9.2, 11.4, 11.1 |

Each trigger fired about once a second, and the reader followed all orders. **In use, these features cost a purchase 17% more CPU, and 22% with tracing.** The median wait
rose by 0.5 and 1.1 ms. We did not measure them apart, and those runs also deployed a second program at their start. What they cost when unused was measured
only for [the feed](change-feed.md#what-it-costs), since their commits are interleaved with others.
