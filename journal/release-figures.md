# The release's figures

This page has every run behind the figures in [performance](../docs/performance.md), [scenarios](../docs/scenarios.md) and [slow nodes](../docs/slow-nodes.md), the verdict on each target, and the figures that they replaced.
A target counts as met only if the worst of three runs meets it. **Only the rolling restart does.** No run had a wrong result, and no run was dropped or repeated.

The machine was a virtual one with 32 AMD EPYC cores, and ran one cluster at a time. Its host had other tenants, so each table says how long the CPUs waited for the host.
Each command ran through [brief](experiments/release-figures/brief), which only shortens the output. Waits are in ms, as median / p99 / longest.

## Verdicts

| Target | The worst of three runs | Verdict |
| --- | --- | --- |
| Twice the rate of `804cb734` within a p99 of 50 ms | 55 ms at 4,000 a second, where the old build had 35 and 52 on a calm host | **Missed.** No gain in the rate is shown |
| Half its CPU for a purchase | 2.37 ms against 2.41 to 2.50. The medians differ by 13% | **Missed** |
| Half its CPU at 25 a second | 19.9 ms against 17.6 to 18.2 | **Missed** |
| A flood: no abort, 150 ms, and normal again after 5 s | No abort, 667 ms, and 5 s, in [a flood of only 20 s](the-lanes-limit.md) with inline answers | **Missed.** Posted answers were not measured |
| A rolling restart: no refusal, and 150 ms | None, and 57 ms | Met |
| A silent death: no refusal, even shares, 500 ms for the affected, and 100 for the others | None, even, 333 ms, and 152. Those who talked to the dead node had 916 | **Missed** for the others, and for those who talked to it |
| A cold start: ready in 20 s, no refusal, and 50 ms within 10 s more | 18.2 s, none, and 61 ms | **Missed**, in one run |
| A mass approval: 25 s, no needless abort, and for the others 250 ms and under 1% refused | 38 s, none in the crowd, 1,040 ms, and 1.2%. Three other purchases lacked a quote | **Missed** |
| A hot counter: 2 s | 7.4 s | **Missed** |

The outages ran at 2,700 a second, which is 60% of an assumed limit of 4,500. The runs below put the limit nearer to 4,000, so that load is if anything too high.
Calls that Fermata withholds were not measured again. The flash sale and the hard purchase are [at the end](#the-hard-purchase-and-the-flash-sale).

## The standard purchase

`804cb734` and `58868d92d` took turns, the old one first.

```sh
./fermata bench --shards 9 --rate 4000 --then 5000,25 --warm-up 35 --duration 8 --reads 0.1 --loops 6 --server-cores 0-11 --driver-cores 12-31
```

| A second | Build and run | Host's wait, s | Answer to ack | Submit to first call | A read | CPU ms |
| --- | --- | --- | --- | --- | --- | --- |
| 4,000 | Old 1 | 65.5 | 55.4 / 203.1 / 391 | 65.0 / 449.0 / 663 | 61.4 / 618.5 / 1,004 | 2.483 |
| | Old 2 | 0.3 | 12.9 / 34.9 / 60 | 14.8 / 39.4 / 67 | 10.6 / 35.4 / 63 | 2.407 |
| | Old 3 | 1.2 | 18.4 / 52.1 / 89 | 21.5 / 66.8 / 135 | 15.6 / 87.8 / 201 | 2.502 |
| | New 1 | 0.8 | 22.0 / 55.0 / 97 | 51.8 / 91.3 / 146 | 12.8 / 51.1 / 89 | 2.373 |
| | New 2 | 0.2 | 9.3 / 32.0 / 67 | 40.1 / 71.9 / 113 | 5.9 / 27.4 / 76 | 1.945 |
| | New 3 | 4.3 | 12.6 / 53.8 / 99 | 43.8 / 83.5 / 135 | 8.1 / 53.1 / 116 | 2.155 |
| 5,000 | Old 1 | | 73.9 / 504.6 / 859 | 106.0 / 1,348.6 / 1,747 | 121.3 / 1,253.4 / 1,456 | 2.089 |
| | Old 2 | | 30.4 / 87.5 / 149 | 35.5 / 142.7 / 379 | 28.4 / 268.8 / 559 | 2.107 |
| | Old 3 | | 35.9 / 92.3 / 170 | 43.1 / 159.7 / 337 | 35.5 / 282.4 / 510 | 2.169 |
| | New 1 | | 45.0 / 113.2 / 667 | 72.8 / 600.6 / 1,565 | 35.6 / 1,083.4 / 1,693 | 2.129 |
| | New 2 | | 15.6 / 50.1 / 103 | 48.1 / 97.4 / 295 | 9.2 / 53.9 / 222 | 1.857 |
| | New 3 | | 26.4 / 144.4 / 1,979 | 61.7 / 887.8 / 2,941 | 20.4 / 1,185.8 / 1,647 | 2.008 |
| 25 | Old 1 | | 3.7 / 5.6 / 7 | 3.3 / 6.2 / 7 | 1.8 / 2.9 / 3 | 18.2 |
| | Old 2 | | 3.4 / 6.9 / 19 | 3.1 / 8.2 / 9 | 1.6 / 2.9 / 3 | 17.8 |
| | Old 3 | | 3.8 / 5.5 / 6 | 3.4 / 7.3 / 9 | 2.3 / 3.2 / 3 | 17.6 |
| | New 1 | | 4.3 / 6.7 / 8 | 3.8 / 7.0 / 7 | 2.5 / 8.3 / 8 | 19.9 |
| | New 2 | | 3.4 / 4.5 / 5 | 2.9 / 4.5 / 5 | 1.9 / 2.9 / 3 | 15.6 |
| | New 3 | | 3.5 / 5.1 / 5 | 3.0 / 6.2 / 10 | 1.6 / 2.6 / 3 | 17.7 |

Neither build refused a purchase or a read. At 4,000 a second, a purchase allocated 459 to 475 KB in the old build and 447 to 453 in the new one, and both sent 33 to 35 KB between nodes.

**Two things are worse than in the old build,** whose first run met a starved host and says little. The first call comes about 25 ms later under load, which is the price of [starting in groups](start-groups.md).
And at 5,000 a second, two new runs in three had tails of reads and first calls that were about four times as long. We did not look for the cause.

## Outages

These are of `8eb319e81`, with `--variant given --rate 2700 --duration 3 --server-cores 0-11 --driver-cores 12-15`. The old release lacks these scenarios. No run refused a start.

| `rolling-restart --warm-up 20` | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Host's wait, s | 1.1 | 2.6 | 0.8 |
| Before | 9.0 / 59.9 / 88 | 8.1 / 24.8 / 37 | 8.1 / 20.1 / 36 |
| The first node's turn | 14.9 / 55.6 / 298 | 10.1 / 69.6 / 247 | 10.2 / 55.0 / 413 |
| The second's | 13.5 / 68.7 / 3,082 | 11.9 / 44.6 / 820 | 9.0 / 39.0 / 192 |
| The third's | 11.5 / 51.4 / 232 | 17.8 / 66.1 / 1,892 | 10.9 / 42.0 / 226 |
| The p99 of all | 56.2 | 56.9 | 45.2 |
| Seconds | 154.7 | 155.7 | 148.2 |

We do not know why single purchases waited 2 and 3 s.

| `silent-death --warm-up 20` | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Host's wait, s, with the cold start that followed | 1.1 | 0.9 | 0.7 |
| Before | 8.4 / 21.7 / 35 | 8.0 / 22.4 / 41 | 8.4 / 17.8 / 23 |
| Needs a lost shard | 75.3 / 332.5 / 382 | 70.7 / 318.0 / 334 | 75.7 / 333.1 / 371 |
| Needs none | 19.1 / 134.3 / 153 | 12.1 / 151.6 / 164 | 13.6 / 124.5 / 138 |
| Later | 11.7 / 92.9 / 181 | 10.9 / 94.2 / 177 | 11.7 / 56.1 / 96 |
| Talking to the dead node | 134.8 / 915.5 / 966 | 90.0 / 912.9 / 991 | 43.5 / 848.4 / 909 |
| The p99 of the return | 47.7 | 45.8 | 37.9 |
| Settled after, s | 47.6 | 48.3 | 52.4 |
| Most shards of a survivor, of eight | 4 | 4 | 4 |

**Wrong guess: that the lanes' lower target lag had brought the bystanders under 100 ms.** [One run](restarts-and-deaths.md#the-bystanders-of-a-death) had given 87.

| `cold-start --shards 9 --warm-up 12` | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Ready after, s | 18.2 | 18.2 | 17.9 |
| The first ten seconds | 37.1 / 197.4 / 333 | 47.5 / 330.2 / 1,473 | 23.6 / 178.3 / 298 |
| The p99 of the next ten | 60.8 | 48.8 | 37.2 |

## Crowds

These are of `816330c21`, with `--server-cores 0-11 --driver-cores 12-15`.

| `mass-approval --variant over-http1 --rate 500 --loops 3` | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Host's wait, s | 1.4 | 0.2 | 1.3 |
| All have ended, s | 33.3 | 26.8 | 38.2 |
| The approvals, s | 10.0 | 8.6 | 12.1 |
| The nodes' CPU, s | 332 | 258 | 390 |
| An answer's receipt | 19.6 / 302 / 1,028 | 16.3 / 253 / 944 | 20.6 / 414 / 1,746 |
| The crowd's acks | 232 / 1,279 / 1,964 | 234 / 1,039 / 1,460 | 189 / 1,979 / 2,355 |
| Aborted for no reason | 0 | 0 | 0 |
| The others' acks | 41.9 / 362 / 1,026 | 33.4 / 426 / 758 | 45.1 / 1,040 / 2,859 |
| Their first calls | 66.6 / 572 / 1,468 | 59.0 / 603 / 1,122 | 68.3 / 1,814 / 3,791 |
| Share of them refused | 0 | 0 | **0.012** |
| Those that did not commit with every quote | 0 | 0 | **3** |

The same work took half as much CPU again in the third run as in the second, on a host that hardly made either wait. The shortened output does not say whether those three purchases aborted, or committed with fewer quotes.

| `hot-counter --shards 9` | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Host's wait, s | 0.0 | 0.1 | 0.3 |
| All 5,000 have committed, s | 4.82 | 6.37 | 7.42 |
| Rewinds of a workflow, mean and most | 1.01, 2 | 1.04, 3 | 1.08, 2 |

## The figures that these replaced

They are of earlier builds of this round, and were not run in turn with today's. A semicolon separates runs.

| Purchases a second, with the host's wait at 2; 66; 20 s | Ack, median | p99 | First call, median | p99 | CPU ms |
| --- | --- | --- | --- | --- | --- |
| 25 | 3.8; 4.0; 3.4 | 5.9; 6.1; 5.5 | 3.2; 3.5; 3.1 | 4.5; 8.0; 5.4 | 18; 19; 16 |
| 4,000 | 10; 11; 12 | 43; 44; 28 | 42; 44; 42 | 85; 83; 73 | 2.01; 2.15; 2.12 |
| 5,000 | 25; 43; 21 | 77; 298; 98 | 57; 81; 60 | 316; 1,221; 501 | 2.02; 2.04; 1.98 |
| 6,000, of which the second run refused 3,948 | 37; 77; 45 | 99; 1,774; 97 | 71; 287; 76 | 809; 2,685; 519 | 1.72; 1.96; 1.79 |

| Scenario | Earlier figures |
| --- | --- |
| Rolling restart, with `prompt`, 9 shards and two loops | 135 s, a p99 of 136 to 248, and 187 to 554 refused |
| Silent death, the same | Affected 426; 395; 387. Others 203; 192; 123. Later 56; 75; 60. Talking to it 436; 447; 478. Return 607; 140; 113. Refused 1,064; 0; 0 |
| Cold start, the same | Ready after 18.2 to 18.4 s, none refused, 150 to 199 in the first ten seconds, and then 30 to 42 |
| Mass approval | 39; 47 s. The others' p99 764; 1,100. None refused or timed out |
| Hot counter | 4.5 to 6.1 s in three runs |
| Inline flood of 30 s, at three times 4,563 | 6,741 committed a second, a median of 84, a p99 of 421, and 155 in the second half. A later run on a starved host committed 2,526 with a p99 of 23 s |
| Other requests, one run on three crowded cores | A read 0.2 ms, and 7 for 5,000 rows (19 through the Java client). A transaction 2 ms, 20 for 2,000 puts and 21 for 1,000 takes. A month's report 1.5 to 1.8 s, and all orders or their feed 3.8 s. [The newer runs](width.md#against-804cb734) had a shorter warm-up |

## The hard purchase and the flash sale

The hard purchase costs a quarter less CPU than in 804cb734, and holds 50 ms where that did not. Twice its rate is not shown. The flash sale meets its target for the other buyers. Both ran before [trials got their budget](back-pressure.md#a-budget-for-trials).

`journal/experiments/hard-purchase/compare 9:1000`, checked, in turns with 804cb734. None refused or aborted in any run.

| Run | Wait for the host, s | p50 / p90 / p99 / p99.9 ms | Acks a second | CPU ms |
| --- | --- | --- | --- | --- |
| Old 1 | 1.89 | 20.2 / 42.7 / 83.2 / 112.2 | 1,007 | 10.09 |
| Old 2 | 0.69 | 12.8 / 24.2 / 51.3 / 95.4 | 999 | 9.26 |
| Old 3 | 12.99 | 130.6 / 629.0 / 973.5 / 1,292.3 | 1,025 | 9.54 |
| New 1 | 1.04 | 8.6 / 14.4 / 22.9 / 32.4 | 1,005 | 7.04 |
| New 2 | 1.41 | 9.0 / 15.2 / 28.3 / 48.5 | 1,002 | 7.34 |
| New 3 | 4.17 | 10.1 / 16.0 / 30.1 / 43.4 | 997 | 7.17 |

`./fermata bench flash-sale --variant unnamed --scale 0.3 --rate 500 --warm-up 15 --loops 3 --server-cores 0-11 --driver-cores 12-15`, after each new run above (whose wait for the host covers both). Waits are p50 / p99 / longest, in ms, and include the wait to get in.

| Run | The others | Others refused | The sale | Sale refused | Needless aborts |
| --- | --- | --- | --- | --- | --- |
| 1 | 73 / 218 / 659 | under 0.05% | 434 / 4,188 / 4,940 | 26% | 0 |
| 2 | 86 / 239 / 883 | 0.1% | 449 / 4,317 / 5,222 | 33% | 0 |
| 3 | 85 / 231 / 479 | 0 | 368 / 4,096 / 4,633 | 20% | 0 |
