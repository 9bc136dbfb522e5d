# The benchmark at `e4285b24`

These runs are from before the work on [the light load](light-load.md) and on [fewer steps](fewer-steps.md).
[docs/performance.md](../docs/performance.md) has the present figures and the method.

## Results

**Three nodes on 12 cores sustain 3,220 purchases a second at 2.8 ms of CPU each**, in the worst of three runs. Against the peers' best results
in those runs, that is 9 times the rate for an eleventh of the CPU. At 25 purchases a second the CPU ratio is only 2.5, and the median wait is a quarter.

**This is slower than `d5e6845`**, which sustained 4,500 to 5,300 a second at 1.7 to 1.9 ms on other machines of the same kind. Run
in turn on one machine, the newer code took [15 to 20% more CPU](cost-of-a-purchase.md). We have not explained the rest of the gap:
machines differ, and the warm-up here was shorter.

The figures are of commit `e4285b24`, unless another is named. The three runs followed each other on a 32-vCPU AMD EPYC virtual machine that ran nothing
else. Its host had other tenants, and made its CPUs wait 7, 3 and 6 s in all, in runs of about 445 s. No system gave a wrong result.
The warm-up and the trials were shorter than the defaults, equally for all systems.

```sh
./fermata bench --peers --warm-up 28 --duration 8 --trials 4 --from fermata=3600,restate=320,dbos=220
```

| Figure | Run | Fermata | Restate | DBOS | Over the better peer | Target |
| --- | --- | --- | --- | --- | --- | --- |
| Sustained purchases a second | 1 | 3,807 | 320 | 208 | `rateRatio` 11.9 | 25: **MISSED** |
| | 2 | 3,405 | 358 | 208 | **9.51** | |
| | 3 | 3,220 | 320 | 197 | 10.1 | |
| CPU a purchase, at that rate | 1 | 2.26 ms | 33.5 ms | 53.9 ms | `cpuRatio` 14.8 | 30: **MISSED** |
| | 2 | 2.41 ms | 30.1 ms | 50.3 ms | 12.5 | |
| | 3 | 2.79 ms | 32.9 ms | 50.4 ms | **11.8** | |
| CPU a purchase, at 25 a second | 1 | 29.7 ms | 81.9 ms | 83.5 ms | 2.8 | |
| | 2 | 29.1 ms | 78.9 ms | 89.6 ms | 2.7 | |
| | 3 | 29.3 ms | 73.3 ms | 80.2 ms | **2.5** | |
| Answer-to-ack p50, at 25 a second | 1 | 4.47 ms | 61.0 ms | 19.0 ms | `waitRatio` **4.26** | 2: met |
| | 2 | 3.95 ms | 64.5 ms | 18.0 ms | 4.55 | |
| | 3 | 4.52 ms | 63.6 ms | 19.3 ms | 4.28 | |

The worst ratios are bold. Run 2 also missed the earlier target of ten times the rate.

| Fermata's worst run over a peer's best | Restate | DBOS |
| --- | --- | --- |
| Sustained rate | 9.0 | 15.5 |
| CPU a purchase, at the sustained rate | 10.8 | 18.0 |
| CPU a purchase, at 25 a second | 2.5 | 2.7 |
| Answer-to-ack p50, at 25 a second | 13.5 | 4.0 |

The peers did better in some [earlier runs](earlier-performance-runs.md). Against Restate's 378 a second and 29.2 ms, the ratios are 8.5 and 10.5.
Against DBOS's 256 a second, 42.3 ms and median of 15.0 ms, they are 12.6, 15.2 and 3.3.

| Run 3, Fermata's worst, in milliseconds | Fermata | Restate | DBOS |
| --- | --- | --- | --- |
| **At each one's sustained rate** | | | |
| Answer-to-ack p50 / p99 / p99.9 | 25.1 / 40.7 / 49.1 | 162 / 371 / 488 | 35.6 / 149 / 198 |
| Submit-to-first-call p50 / p99 | 29.6 / 46.3 | 21.3 / 82.7 | 16.5 / 100 |
| Read p50 / p99 | 20.2 / 56.3 | 165 / 336 | 2.12 / 15.0 |
| **At 25 a second** | | | |
| Answer-to-ack p99 | 7.76 | 137 | 52.2 |
| Submit-to-first-call p50 | 4.56 | 6.50 | 9.66 |
| Read p50 | 2.41 | 75.1 | 1.82 |

DBOS has the faster reads, and each at its own limit, both peers make their first call sooner at the median. The floor was 0.28 to 0.30 ms of CPU for a
purchase's HTTP exchanges alone, and 1.2 to 1.3 ms for two replicated writes. The driver and the stubs used at most 3 of their 20 cores.

The plots show [run 3](experiments/earlier-peers/e4285b24/peers-third.json). [Run 1](experiments/earlier-peers/e4285b24/peers-first.json) and [run 2](experiments/earlier-peers/e4285b24/peers-second.json) have their trials in the same form.

![Answer-to-ack p99 against load, for the three systems](experiments/earlier-peers/e4285b24/peers-p99.svg)

![Median answer-to-ack against load](experiments/earlier-peers/e4285b24/peers-p50.svg)

![CPU a purchase against load](experiments/earlier-peers/e4285b24/peers-cpu.svg)

### Ten minutes

**3,000 purchases a second held for ten minutes**, with retentions so short that purging ran during most of them. This is one run, on another
machine of the same kind, whose CPUs waited 11 s for the host. No higher rate was tried.

```sh
FERMATA_JVM_FLAGS=-Xmx72g ./fermata bench --shards 12 --rate 3000 --duration 600 --warm-up 30 --loops 4 --server-cores 0-11 --driver-cores 12-31 \
  --node-flag=--journal-retention=30s --node-flag=--outcome-retention=2m
```

| 1,800,112 purchases, none refused | |
| --- | --- |
| Answer-to-ack p50 / p99 / p99.9 / longest | 18.2 / 34.6 / 222 / 328 ms |
| Submit-to-first-call p50 / p99 | 21.4 / 40.3 ms |
| CPU a purchase | 2.51 ms |
| Bytes written for a purchase, on all replicas | 19.5 KB |

The p99.9 is more than four times that of the short trials, and we have not found why. The checker found that every promise held. The large heap is for the driver, which keeps
the whole history. It had printed its verdict but not yet exited when our limit of 800 s ended it.

### What a purchase costs

A purchase writes a third or a quarter as much as at `d5e6845`, and takes more CPU. The rows marked † were measured at commits shortly before
`e4285b24`, which [the journal](cost-of-a-purchase.md) names.

| Three nodes on 12 cores | At `d5e6845` | At `e4285b24` | Target | |
| --- | --- | --- | --- | --- |
| Bytes written for each byte of answers that trickle in (`bench trickle`) † | 16 to 18 | 3.2 | 5 | met |
| Bytes written for a purchase, on all replicas | 60 KB | 19.5 KB over ten minutes at 3,000 a second | 20 KB | met |
| The same in short runs at 4,500 a second, 1,000 and 25, where each sync fills a block † | | 13 to 17, 24 to 35, and 103 to 123 KB | | |
| Bytes kept for a finished purchase, on each replica † | 1.9 KB | 1.1 KB once compacted, 1.1 to 1.6 KB before | 0.95 KB | **MISSED** |
| Quotes of 4 KB at 2,000 a second: p99, with nothing refused † | 123 to 199 ms | 52 and 59 ms | 50 ms | **MISSED** |
| Sustained rate, with a p99 within 50 ms | 4,500 to 5,300 | 3,220 to 3,807 | 9,000 | **MISSED** |
| CPU a purchase at that rate | 1.7 to 1.9 ms | 2.3 to 2.8 ms | 1.0 ms | **MISSED** |
| CPU a purchase at 1,000 a second † | 5.6 to 6.3 ms | 5.9 to 6.2 ms | 2.7 ms | **MISSED** |
| CPU a purchase at 25 a second | 19 to 25 ms | 29 to 30 ms | half | **MISSED** |

Two settings trade one cost for another. `--lanes 1` took 40% off the CPU at 1,000 a second,
and nearly doubled the p99. A heap of 4 GB with huge pages for code (`-Xms4g -XX:SoftMaxHeapSize=4g -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages`) took 7% off the CPU
and a quarter off the p99 at 5,500 a second. Each figure is from one run at `f4ee05f`.

### Not measured at this commit

The comparison with the [baseline](baseline.md), `0c13fd8`, was not repeated. Nor were the runs with TLS, with many reads and with larger purchases.
[The journal](earlier-performance-runs.md) has them for earlier commits.
