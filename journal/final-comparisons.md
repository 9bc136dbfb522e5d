# The last comparisons

Each table has all its runs, made in turn on one machine. Every result was checked, none was wrong, and nothing was refused. Waits are from answer to ack.

## Against `d5e6845`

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

## Against the baseline, and with the optional features in use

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
