# The baseline

The baseline is commit `0c13fd8`, the first on which a purchase ran from end to end and the benchmark passed its
checks. Later versions are measured against it.

```sh
git checkout 0c13fd8
./fermata bench --rate 500 --duration 20 --reads 0.2 --server-cores 20-25 --driver-cores 26-27
```

Three nodes, eight shards, three replicas; calls to the stubs over h2c; 20 s of warm-up, then 20 s measured, once each.

| | Nodes on 6 cores (one lane each) | Not pinned (four lanes each) |
| --- | --- | --- |
| Commits a second | 517 | 500 |
| CPU a purchase, all nodes | 6.4 ms | 9.7 ms |
| Answer-to-ack p50 / p99 / p99.9 | 140 / 461 / 574 ms | 28 / 163 / 302 ms |
| Submit-to-first-call p50 / p99 | 160 / 661 ms | 24 / 161 ms |
| Read p50 / p99 | 81 / 541 ms | 11 / 117 ms |
| Cores of driver and stubs | 0.54 | 0.69 |
| Checked, without a violation | 20,794 commits, 4,519 reads | 20,408 commits, 4,599 reads |
| Load average of the 32 cores | 17 to 23 | about 41 |

**The machine was busy with builds and other tests, on the pinned cores too**, so the latencies say little, and the JIT
compiler was still at work in the window. Don't compare new figures with this table: run the baseline and the new commit in
turn, on the same quiet cores.
