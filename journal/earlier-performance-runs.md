# Earlier runs of the benchmark

These runs are older than the scheduler, the watchdog and the present storage, and **the code is slower now**.
[docs/performance.md](../docs/performance.md) has the present figures and the method.

## Results

**Runs 1 and 2 met all three targets. The run before them missed the rate.** Each had a fresh 32-vCPU AMD EPYC
virtual machine that ran nothing else, though its host had other tenants. Each system had cores 0-11. No system gave a wrong result.
Runs 1 and 2 are of `065d368`, and run 0 of `9f16197`, which has the same nodes. Four small [fixes](bugs.md) came after them.

```sh
./fermata bench --peers
```

| Figure | Run | Fermata | Restate | DBOS | Over the better peer | Target |
| --- | --- | --- | --- | --- | --- | --- |
| CPU a purchase, at the sustained rate | 1 | 1.69 ms | 31.1 ms | 42.8 ms | `cpuRatio` 18.4 | 10: met |
| | 2 | 1.82 ms | 32.3 ms | 44.2 ms | 17.8 | met |
| | 0 | 2.59 ms | 31.9 ms | 42.3 ms | 12.3 | met |
| Sustained purchases a second | 1 | 5,335 | 358 | 241 | `rateRatio` 14.9 | 10: met |
| | 2 | 4,473 | 338 | 241 | 13.2 | met |
| | 0 | 2,837 | 338 | 256 | 8.39 | **MISSED** |
| Answer-to-ack p50 at 25 a second | 1 | 3.55 ms | 65.7 ms | 15.0 ms | `waitRatio` 4.23 | 2: met |
| | 2 | 3.49 ms | 66.6 ms | 16.3 ms | 4.68 | met |
| | 0 | 4.59 ms | 64.0 ms | 16.0 ms | 3.50 | met |

The further aim of 1 ms of CPU a purchase is **MISSED**. [The journal](speed.md) has the steps that were taken, and what is left.

**Why run 0 differs.** Its p99 at 3,000 a second was 53 ms, against 24 and 23, and no rate gets a second try. After it we changed the harness: it now
[touches the machine's memory](jvm.md#fresh-memory) before the first system runs, since Fermata goes first and had paid that for all three. But that
machine also waited 48 s for its host's processors, against 2 and 4, and **we did not tell the two causes apart**. Count on ten times the rate only on a
machine that does not stall.

| In milliseconds: run 1, then run 2 | Fermata | Restate | DBOS |
| --- | --- | --- | --- |
| **At each one's sustained rate** | | | |
| Answer-to-ack p50 / p99 / p99.9 | 26.4 / 49.0 / 57.9 | 139 / 397 / 541 | 44.4 / 425 / 501 |
| | 20.8 / 35.2 / 41.6 | 239 / 662 / 830 | 90.4 / 641 / 783 |
| Submit-to-first-call p50 / p99 | 31.4 / 57.5 | 18.2 / 75.1 | 16.6 / 211 |
| | 24.7 / 42.7 | 28.5 / 90.7 | 25.5 / 301 |
| Read p50 / p99 | 23.2 / 71.0 | 128 / 356 | 2.60 / 31.6 |
| | 16.2 / 49.8 | 229 / 515 | 3.25 / 38.8 |
| **At 25 a second** | | | |
| Answer-to-ack p99 | 4.96, 6.28 | 145, 143 | 47.3, 32.0 |
| Submit-to-first-call p50 | 3.29, 3.26 | 6.56, 6.47 | 7.93, 7.82 |
| Read p50 | 1.49, 1.38 | 70.1, 68.7 | 1.44, 1.53 |
| CPU a purchase | 21.2, 21.4 | 81.8, 82.1 | 68.0, 68.2 |

Each at its own limit, DBOS has the faster reads, and in run 1 both peers made their first call sooner. The floor was 0.22 and 0.23 ms of CPU for a
purchase's HTTP exchanges alone, and 1.4 ms for two replicated writes. The driver and the stubs used 2.7 cores at 5,335 a second. A node under load
holds about 2.7 GB.

Run 1, whose last line is [`peers.json`](experiments/earlier-peers/peers.json):

![Answer-to-ack p99 against load, for the three systems](experiments/earlier-peers/peers-p99.svg)

![Median answer-to-ack against load](experiments/earlier-peers/peers-p50.svg)

![CPU a purchase against load](experiments/earlier-peers/peers-cpu.svg)

Run 2 is [`peers-second.json`](experiments/earlier-peers/peers-second.json), and run 0 [`peers-untouched.json`](experiments/earlier-peers/peers-untouched.json).

![Answer-to-ack p99 against load, in the second run](experiments/earlier-peers/peers-second-p99.svg)

### Earlier runs

The first two with `--shards 12 --trials 4 --from fermata=2400,restate=360,dbos=220`, and before [the work was cut](speed.md#doing-less).

| Commit | Sustained a second: Fermata, Restate, DBOS | CPU ms | `cpuRatio` | `rateRatio` | `waitRatio` |
| --- | --- | --- | --- | --- | --- |
| `d6cf481` | 1,265, 378, 202 | 4.92, 29.2, 50.5 | 5.92 | 3.35 | 3.02 |
| `24f3486` | 1,518, 360, 233 | 5.88, 30.7, 50.2 | 5.22 | 4.22 | 3.89 |
| `c128017` | 3,354, 338, 215 | 2.35, 30.9, 48.0 | 13.1 | 9.92 | 5.28 |
| `c128017` | 1,186, 303, 160 | 5.29, 34.9, 55.7 | 6.59 | 3.91 | 5.08 |

The peers never changed, yet Restate sustained 303 to 378 a second: **against its best run, runs 1 and 2 are 14 and 12 times.** DBOS did
better under [another driver](peers.md), on a lighter purchase: 320 a second, 30.6 ms of CPU and a median of 12 ms.

### Against the baseline

The [baseline](baseline.md), `0c13fd8`, and `9f16197` ran in turn on the machine of run 0, each with its own driver and a
fresh seed. These are all the runs, in their order. Nothing was refused, and every promise held. The baseline's driver was
given ZGC, as today's has, so that its own pauses would not count against it.

```sh
./fermata bench --rate 1000 --warm-up 30 --duration 8 --server-cores 0-11 --driver-cores 16-23
```

| In milliseconds | Answer-to-ack p50 / p99 / p99.9 | Submit-to-first-call p50 / p99 | CPU a purchase |
| --- | --- | --- | --- |
| `0c13fd8` | 8.68 / 48.0 / 62.8 | 8.39 / 45.6 | 5.53 |
| `9f16197` | 3.57 / 9.00 / 17.6 | 3.77 / 11.2 | 5.37 |
| `0c13fd8` | 10.5 / 52.0 / 73.3 | 9.71 / 47.7 | 5.91 |
| `9f16197` | 5.32 / 12.1 / 23.6 | 5.68 / 13.3 | 5.81 |
| `0c13fd8` | 9.89 / 45.2 / 56.5 | 9.12 / 45.5 | 5.60 |
| `9f16197` | 4.58 / 9.14 / 13.2 | 4.87 / 11.1 | 5.75 |

The median wait is under half of the baseline's, and the p99 a fifth. **At this rate a purchase costs as much CPU as it
did**: a node with time to spare [wakes for every packet](waking-less.md). No other rate was compared with the baseline.

### Other shapes of traffic

On the machine of run 2, at `065d368`. Each row is one run, and every promise held in each.

```sh
./fermata bench --rate 2000 --shards 12 --loops 4 --warm-up 25 --duration 8 --server-cores 0-11 --driver-cores 16-23
```

| Added, and milliseconds | Answer-to-ack p50 / p99 / p99.9 | Submit-to-first-call p50 / p99 | CPU a purchase |
| --- | --- | --- | --- |
| Nothing | 8.58 / 17.0 / 24.1 | 9.87 / 20.8 | 3.11 |
| `--suppliers 3-18 --lines 3 --rejections 0.1` | 9.83 / 18.4 / 25.7 | 12.5 / 25.2 | 3.19 |
| Quotes of 4 KB: `--terms-bytes 4096` | 26.1 / **199** / 248 | 30.4 / 217 | 4.30 |
| Two reads a purchase: `--reads 2` | **695 / 25,400 / 30,800** | 19.4 / 12,000 | 7.45 |

Large answers are carried at this rate, but not within 50 ms.

**The run with many reads collapsed**, and refused 1,213 purchases. We could not make that happen again. Reading the code showed that a read which is late costs
more the later it is, and `35821a4` [cuts that cost](overload.md#late-reads), but it is not shown to be the cure. In turn on another machine, with nothing refused:

| `--reads 2`, p99 in ms | Answer-to-ack | Reads |
| --- | --- | --- |
| `065d368` | 17.4, 26.7, 30.3 | 19.2, 30.0, 25.4 |
| `35821a4` | 17.2, 20.9, 20.8 | 18.9, 23.8, 21.5 |

### With TLS

At `065d368`, one run with `--tls` had 10.5 / 17.0 / 20.9 ms and 3.22 ms of CPU. At `c128017`, in turn with two plain runs (8.70 / 17.8 and 8.49 / 14.7 ms,
at 3.25 and 3.21 ms of CPU):

| In milliseconds | Answer-to-ack p50 / p99 / p99.9 | Submit-to-first-call p50 / p99 | CPU a purchase |
| --- | --- | --- | --- |
| `--tls` | 12.5 / 22.3 / 27.1 | 12.2 / 20.7 | 3.46 |
| `--tls`, again | 9.65 / 16.4 / 19.7 | 9.57 / 16.0 | 3.22 |

TLS added 6% and nothing to the CPU, and 3.8 and 1.2 ms to the median wait. At `84fe0ec` and 1,000 a second it had
[added 7% and 16%](locking-the-doors.md).

### Without metrics and packet checks

These are always on, and have no switch. So a build was made without the workflows' metrics, the requests' timers and
`PacketValidator.clears`, and run in turn with the same plain runs at `c128017`. It was no faster: 3.31 and 3.28 ms of CPU, and an answer-to-ack of
10.8 / 21.5 and 8.42 / 15.0 ms (p50 / p99). Two pairs cannot show a cost of a few percent.
