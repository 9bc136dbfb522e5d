# What the bug fixes cost

The old build is commit `3235b326`. The new build had the first fixes after it, with the seal, but not the answers to the testers who attacked those. Each was built with `./fermata build`.
They ran alternately, old first, three times each, with fresh seeds. Every run is shown, and none came before these.
They had a virtual machine with 32 AMD EPYC cores (family 25, model 1) and 128 GiB of memory to themselves. "Host wait" is how long its CPUs waited in all for their host during the run.

## The standard purchase

```sh
./fermata bench --shards 9 --rate 4000 --then 25 --warm-up 35 --duration 8 --reads 0.1 --loops 6 --server-cores 0-11 --driver-cores 12-31
```

Times are in milliseconds. The median and the p99 are those of answer to ack, and CPU is for each purchase.

| Run | Build | Median at 4,000 | p99 at 4,000 | CPU at 4,000 | Median at 25 | p99 at 25 | CPU at 25 | Refused, aborted, wrong | Host wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | Old | 33.54 | 87.04 | 2.514 | 4.29 | 6.65 | 22.75 | 0, 0, 0 | 3.5 |
| 1 | New | 22.88 | 65.28 | 2.443 | 3.88 | 5.42 | 20.74 | 0, 0, 0 | 3.6 |
| 2 | Old | 20.05 | 89.86 | 2.439 | 4.23 | 7.72 | 21.85 | 0, 0, 0 | 9.8 |
| 2 | New | 14.44 | 58.08 | 2.248 | 3.77 | 6.41 | 23.71 | 0, 0, 0 | 0.6 |
| 3 | Old | 15.40 | 54.46 | 2.273 | 3.39 | 5.67 | 19.10 | 0, 0, 0 | 1.3 |
| 3 | New | 11.16 | 37.25 | 2.058 | 3.85 | 7.55 | 19.91 | 0, 0, 0 | 0.2 |

Refusals are counted only in the measured window. Aborts and wrong results are counted in the warm-up too.

These are other figures of the same runs, at 4,000 a second.

| Run | Build | Submit to first call, median and p99 | A read, median and p99 | Allocated for each purchase, KB | Commits, with the warm-up |
| --- | --- | --- | --- | --- | --- |
| 1 | Old | 58.8, 135.8 | 23.1, 140.2 | 447.3 | 107,464 |
| 1 | New | 52.6, 140.3 | 14.3, 248.1 | 459.3 | 135,259 |
| 2 | Old | 54.1, 149.0 | 13.3, 121.0 | 446.3 | 130,304 |
| 2 | New | 44.7, 84.5 | 9.1, 292.1 | 463.2 | 136,174 |
| 3 | Old | 47.7, 110.7 | 10.1, 177.7 | 448.2 | 137,919 |
| 3 | New | 42.1, 75.0 | 7.3, 37.6 | 461.9 | 145,697 |

The fixes show no cost in answer to ack or in CPU. At 4,000 a second, the new build's middle run is just below the old build's range in the median wait and in CPU.
That is no proof of a gain: both builds got faster from run to run, the new one always ran second, and it mostly waited less for the host. At 25 a second, its middle run is within the old range in all three figures.

Two figures at 4,000 a second are worse than the old range. A purchase allocates 3% more memory, in every run. The p99 of a read was 248 and 292 ms in two runs, against 121 to 178 ms. It was 38 ms in the third, so three runs do not settle that.

## The hard purchase

```sh
./fermata bench --shards 9 --rate 1000 --reads 0.1 --warm-up 25 --duration 18 --server-cores 0-11 --driver-cores 12-15 \
  --approval-ms 60000 --suppliers 3-18 --lines 3 --terms-bytes 2048 --tls --calls http
```

These runs had a fresh machine of the same kind. The rate is 1,000 a second, and times are in milliseconds. The command prints no count of paused workflows.

| Run | Build | Median | p99 | CPU | Refused | Aborted | Wrong | Allocated for each purchase, KB | Host wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | Old | 11.59 | 36.19 | 7.768 | 0 | 0 | 0 | 1,297 | 2.6 |
| 1 | New | 8.15 | 20.93 | 6.874 | 0 | 0 | 0 | 1,352 | 0.6 |
| 2 | Old | 9.09 | 23.94 | 7.102 | 0 | 0 | 0 | 1,311 | 0.8 |
| 2 | New | 8.37 | 19.10 | 7.001 | 0 | 0 | 0 | 1,379 | 0.7 |
| 3 | Old | 8.35 | 18.74 | 6.795 | 0 | 0 | 0 | 1,324 | 0.5 |
| 3 | New | 62.43 | 210.56 | 7.938 | 212 | 0 | 0 | 1,214 | 625.3 |

The new build's middle run is within the old build's range in the median wait, the p99 and CPU.

Its third run is worse than the old range in all three, and it refused 212 of 18,146 purchases. In that run the machine's CPUs waited 625 s for their host, against at most 2.6 s in the others.
That is the likely cause, and docs/performance.md reports much the same of an earlier build on a host that was short of CPUs. But the old build met no such shortage here, so these runs do not compare the two under one. The run was not repeated.

In its other two runs, the new build allocated 3 to 5% more memory for each purchase than the old build's middle run, which is above the old range.

The fixes were timed together, and none by itself. Each page in [bugs](bugs/) says what its fix adds.
