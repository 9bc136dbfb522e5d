# What the slowest 1% wait for, and groups of starts

**The aim was 8,000 purchases a second on 12 cores within a p99 of 50 ms. It is missed: the cluster still holds that p99 only at 4,000.** This page says where the tail comes from, and what came of each cure.

## The tracer

[experiments/tail](experiments/tail) compiles traced copies of some source files, and runs the usual benchmark on them. Every lane and every log's thread notes each change of activity, and every purchase notes eleven points on its way.
Beside that it samples each thread's `schedstat`, and reads the collector's log. Spikes have switches that all processes change at the same moments, so one cluster compares several variants under the same noise.

```sh
journal/experiments/tail/run . --shards 9 --rate 6000 --warm-up 35 --duration 30 --reads 0.1 --loops 6 --server-cores 0-11 --driver-cores 12-31
python3 journal/experiments/tail/analyse.py cores phases lane_use activities long_turns collector episodes
```

We did not measure the tracer's own cost. A traced run took 1.80 ms a purchase at 6,000 a second, where untraced ones on a fairly quiet host took 1.70 and 1.82.

## Where the time goes

One run of that command, before the groups, on a 32-vCPU AMD EPYC machine whose CPUs waited 1.7 s for their host. The ack's p50 was 39 ms, its p90 65 and its p99 128. [The floor](one-write.md#where-the-time-goes) is about 2 ms.

| Phase, mean ms | The median purchase | The slowest 1% |
| --- | --- | --- |
| The approval is sent late, since the purchase took over a second to ask for it | 0.1 | **132** |
| To the gateway | 2.6 | 5.6 |
| To the home | 3.4 | 14 |
| The program waits for its turn, and runs to its end | 0.4 | 16 |
| The prepare reaches its shard | 4.6 | 18 |
| The hold is logged | 10.1 | 25 |
| The vote reaches the home | 4.0 | 11 |
| A position, beyond the votes | 0.6 | 3.4 |
| The decision is logged | 9.2 | 18 |
| The status reaches the gateway | 3.4 | 8.0 |
| The driver sees it | 1.0 | 1.7 |

| Threads | Running | Waiting for a core | Otherwise |
| --- | --- | --- | --- |
| Nine lanes, pinned throughout | 93 to 97% | 1% | A turn that a packet meets takes 3.6 to 5.5 ms |
| Three logs | 19% | **25%** | A write with its sync takes 0.4 ms, and 4.7 at its p99 |
| All others, in cores | State 0.35, compaction 0.32, flush 0.31, collector 0.31, compiler 0.17 | | They share three cores with the logs |

A lane's µs for each purchase: the program's steps 286, applying commands and what follows from them 276, reading sockets 207, writing 168, responses 139, making entries 46, replication 36, starts 32, saves 22.

**The slowest purchases come in spells, and not one by one.** Here four spells of 0.8 to 3.7 s had 95% of them. In a spell most phases are two to four times as long, since turns are. The long turns consist of the same work as the short ones.

| Suspect | Finding |
| --- | --- |
| **The lanes are full** | At 6,000 a second they have no slack, so whatever slows them a little multiplies their turns. The concurrency limit steps in at a lag of 8 ms, which is an ack of over 100 ms. |
| **Young collections** | Each takes 730 ms, and some node is in one for 39 to 43% of the time. All but one of the eight largest spells of two runs had one. In seven runs on eight cores, collections had 13 to 20% of the time and 45 to 100% of the slowest purchases. |
| Compactions and huge pages | They deepen a spell. Making huge pages took 0.3 of a core on each node for most of a minute, while the heap grew on a busy machine. |
| The first scrape of `/metrics` | The benchmark makes it as its window begins, and the compilers then work for an extra 0.3 s. In six of ten traced runs one of the largest spells began just then. We did not test a run without it. |
| Saves | The only long single step: 4 ms, four times a second on each lane, and 14 at most. That is 1.6% of the time. Two fifths of it write channels, a third workflows, and an eighth the list of unindexed ones. |
| One busy lane | No: the lanes are within 4 points of one another. |
| The driver | No: 1 to 2 ms of a slow purchase. |

**Wrong guess: that a few long steps make the tail,** and that removing them would bring the p99 down to twice the median. It is slow seconds, on lanes that are already full.

## Who gets the cores

These are single runs, at an offer of 6,000 a second. The worst was the machine's first run.

| Placement | Carried | p50 / p99 ms | Logs wait for a core | Compiler, cores |
| --- | --- | --- | --- | --- |
| By [the rule](pinned-lanes.md) | 5,987 | 39 / 128 | 25% | 0.15 |
| Pinned from the start, with no spilling | 4,073; 5,577; 5,800 | 249 / 3,420; 51 / 2,454; 51 / 1,941 | 36 to 80% | 0.47 in the second |
| That, with background threads under `SCHED_IDLE` and no proactive collections | 4,835 | 85 / 533 | 47% | 1.11 |
| Never pinned, with the same two | 6,009 | 41 / 103 | 13% | 0.15 |

The first and the third run of the second row also switched between the spikes below. **Wrong guess: that the rule gives up its pins too easily.** Without its spilling, the compiler and the collector starve on the spare cores, and the node is still cold after a minute.
The last row is a little better than the rule, but it is one run, and `SCHED_IDLE` [can starve the collector](pinned-lanes.md#the-options). Nothing was changed.

## Groups of starts

Even at its limit a lane's turn holds only two or three starts, so each step of theirs runs cold code. Nobody waits for a start as they do for an ack, so starts can be batched much harder.

These runs had three nodes of two unpinned lanes on eight cores of a busy machine. Each block is one cluster, which switched between its rows every 1.5 to 3 s.
The *usual p99* is the median of the windows' p99s, which a single spell does not decide.

| A second | Variant | p50 / p99 ms | Usual p99 | Submit to first call, p50 / p99 | CPU ms |
| --- | --- | --- | --- | --- | --- |
| 3,300 | As it was | 40 / 138 | 78 | 46 / 435 | 2.07 |
| | Starts after the turn's writes | 35 / 154 | 73 | 43 / 255 | 2.08 |
| | Writing before the turn's tasks too | 35 / 107 | 92 | 43 / 284 | 2.10 |
| | Each home takes its starts every 20 ms | 31 / 107 | 72 | 47 / 155 | 2.03 |
| | That, and three in a turn | 30 / 91 | 69 | 46 / 193 | 2.06 |
| 2,900 | As it was | 18 / 57 | 48 | 19 / 188 | 2.09 |
| | Each home, every 30 ms | 16 / 60 | 47 | 36 / 94 | 2.02 |
| | An adaptive number of starts in a turn | 17 / 49 | 46 | 20 / 487 | 2.14 |
| | That, every 20 ms | 17 / 62 | 43 | 28 / 679 | 2.09 |
| 3,200 | As it was | 30 / 79 | 67 | 34 / 192 | 2.04 |
| | All gateways at the same ticks, every 12 ms | 35 / 108 | 87 | 49 / 276 | 2.07 |
| | Every 25 ms | 21 / 63 | 50 | 38 / 102 | 1.95 |
| | **Every 50 ms** | **17 / 51** | **33** | 51 / 110 | **1.86** |
| | That, and six in a turn at the home | 18 / 69 | 51 | 54 / 133 | 1.92 |
| 3,600 | As it was | 40 / 98 | 87 | 48 / 655 | 1.89 |
| | Every 50 ms | 41 / 98 | 91 | 82 / 461 | 1.88 |
| | Every 80 ms | 39 / 128 | 83 | 98 / 613 | 1.85 |
| | Every 50 ms, and syncs 0.5 ms apart | 45 / 151 | 98 | 90 / 870 | 1.90 |
| | Every 50 ms, and lanes that never rest | 34 / 125 | 78 | 72 / 875 | 1.82 |
| | Every 50 ms, and writing before the tasks too | 35 / 95 | 78 | 76 / 606 | 1.84 |
| 3,550 | As it was | 35 / 103 | 80 | 40 / 249 | 1.88 |
| | Every 50 ms | 31 / 112 | 87 | 68 / 273 | 1.86 |
| | That, with a concurrency limit of 400 or more | 24 / 136 | 55 | 60 / 300 | 1.78 |
| 3,550 | Every 50 ms | 31 / 107 | 84 | 70 / 508 | 1.84 |
| | That limit for starts alone | 34 / 534 | 71 | 74 / 463 | 1.86 |
| | That limit for flows alone | 42 / 143 | 113 | 84 / 526 | 1.90 |
| | A limit of 192 or more | 39 / 121 | 98 | 79 / 269 | 1.90 |

- **Groups at each home gain little.** By then a start has had its own packet and its own reading of the counter, and each home has its own rhythm. Groups that leave all gateways at once share those too, and between two of them every lane is quick.
- **Letting starts absorb a spell lost.** With a bounded number in each turn, the acks' p99 hardly moved, and the starts' p99 tripled.
- **On full lanes the groups gain nothing.** We think that the concurrency limit then lets a group in piecemeal. One run with a higher limit supports that, and the next did not. The limit also decides what happens in a flood, so it stayed.

`StartGroups` has the bold row. It acts only while the lanes use over two thirds of their cores, and ends below about a half. We did not measure other thresholds.

### On 12 cores

`407364e93` and `917245609` took turns, untraced. Every promise held. The host was noisy: the CPUs waited 184, 10 and 0.4 s for it before, and 97, 13 and 2.3 s after.

```sh
./fermata bench --shards 9 --rate 4000 --then 5000,6000 --warm-up 36 --duration 11 --reads 0.1 --loops 6 --server-cores 0-11 --driver-cores 12-31
```

| A second | Groups | Ack, p50 / p99 ms | Submit to first call, p50 / p99 | CPU ms |
| --- | --- | --- | --- | --- |
| 4,000 | No | 68 / 248, 812 refused; 12 / 55; 11 / 34 | 89 / 701; 13 / 45; 11 / 36 | 2.50; 2.25; 2.16 |
| | Yes | 25 / 76; 12 / 37; 12 / 40 | 61 / 129; 44 / 75; 45 / 81 | 2.34; 2.16; 2.12 |
| 5,000 | No | 57 / 583; 16 / 83; 22 / 178 | 70 / 1,495; 18 / 346; 23 / 1,083 | 2.13; 2.00; 2.03 |
| | Yes | 16 / 38; 34 / 142; 23 / 89 | 49 / 80; 70 / 669; 59 / 669 | 1.88; 2.10; 2.02 |
| 6,000 | No | 80 / 1,801, 13,722 refused; 55 / 222; 22 / 76 | 342 / 2,705; 67 / 1,139; 23 / 168 | 2.14; 1.82; 1.70 |
| | Yes | 29 / 66; 42 / 80; 63 / 835 | 65 / 175; 83 / 429; 137 / 1,751 | 1.71; 1.78; 1.84 |

Each median p99 is better, but the ranges overlap, and on the quietest pair the groups lost at two rates of three. **These runs do not show a gain.**

So one traced cluster on 12 cores switched every 2.5 s, for 68 s at each rate, with its driver on six other cores. Light work ran on the rest of that machine. Nothing was refused, and every promise held.

| A second | Groups | Ack, p50 / p90 / p99 ms | Usual p99 | Submit to first call, p50 / p99 | CPU ms |
| --- | --- | --- | --- | --- | --- |
| 4,000 | No | 14 / 26 / 44 | 31 | 14 / 44 | 2.38 |
| | **Yes** | 13 / 21 / **33** | 28 | 44 / 76 | 2.21 |
| | Yes, with a limit of 400 or more | 13 / 21 / 37 | 26 | 44 / 78 | 2.20 |
| 5,000 | No | 32 / 64 / 143 | 61 | 35 / 292 | 1.98 |
| | **Yes** | 26 / 44 / **64** | 55 | 61 / 133 | 1.95 |
| | Yes, with that limit | 30 / 57 / 84 | 75 | 66 / 163 | 1.98 |
| 6,000 | No | 30 / 49 / 71 | 64 | 35 / 189 | 1.73 |
| | **Yes** | 23 / 39 / **56** | 47 | 58 / 138 | 1.65 |
| | Yes, with that limit | 24 / 40 / 62 | 56 | 59 / 143 | 1.67 |

**The groups stay.** At each rate they took a tenth to a quarter off the usual p99, and 2 to 7% off the CPU, for a start that is 23 to 30 ms later. The higher limit gained nothing, so our guess about it was probably wrong.
We do not know why 5,000 was slower than 6,000; its lanes were pinned for only four fifths of the time. At 6,000, 93% of the slowest purchases met a young collection, and the p99 outside collections was 51 ms.

**Not measured:** the groups on real machines, in a flood, during a failure, or for workflows that end at once.

## What stands in the way

- **The lanes' CPU.** They take 1.42 ms a purchase at 6,000 a second, and nine lanes have 1.12 at 8,000. To hold 50 ms they also need slack for a collection, which makes about 0.9. No cure of the tail can supply that.
- **The collector.** A young collection lasts 0.35 to 0.75 s, and slows its node throughout. An ack needs two or three nodes, so it meets one far more often than once in a hundred.
- **The spare core.** At 6,000 a second the other threads want two thirds of it on average, and all of it in a collection or a compaction. The log's thread then waits.

## The cost of the figures in `/metrics`

The times by type, service, shard and channel add about twenty records to a purchase. On the yardstick they cost the lanes 1.8% ±1.1, and 1.5% ±0.6 once most were recorded in batches. Equal builds differ by up to 2% there.
In a profile of one node, all of a home's metrics, old and new, had 1.2 to 1.3% of the lanes, and the batched records 0.3 to 0.5%.
