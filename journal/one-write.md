# From the last answer to the ack, and a commit in one replicated write

**The commit keeps its two replicated writes.** An unsafe build with one write took 24 to 36% off the median, saved no CPU, and moved the p99 by
less than its noise. The only safe form that keeps our promise about dead shards would win back about two thirds of that.

## Where the time goes

[phases.patch](experiments/commit/phases.patch) notes when every eighth purchase passes each point, and [phases.py](experiments/commit/phases.py) joins the nodes' notes.
The build is 804cb734 with the module split and all three steps of [cheaper commits](cheaper-commits.md), before lanes were pinned. It ran on a quiet 32-vCPU AMD EPYC machine,
whose CPUs waited 0.35 to 0.98 s in a run for their host.

```sh
./fermata bench --shards 9 --rate 4000 --then 5000,6000 --warm-up 36 --duration 5 --reads 0.1 --loops 6 --server-cores 0-11 --driver-cores 12-31
```

Cells are p50/p99 in ms, of the run with the middle p99 at 4,000 a second. Where a purchase has two shards, the later one counts.

| Phase | Floor | 4,000 a second | 5,000 | 6,000 |
| --- | --- | --- | --- | --- |
| From the gateway to the home's intake | 1 hop | 0.6/8 | 1.5/13 | 3.7/20 |
| The program runs to its end | | 0.15/0.8 | 0.2/2 | 0.4/4 |
| The prepare reaches its shard | 1 hop | 1.0/10 | 2.2/14 | 5.2/22 |
| The hold is logged | 2 hops and a sync | 3.3/13 | 5.7/17 | 9.9/22 |
| The vote reaches the home | 1 hop | 1.1/8 | 2.5/13 | 4.6/17 |
| A position, beyond the votes | 0 | 0/6 | 0/10 | 0/14 |
| The decision is logged | 2 hops and a sync | 2.9/12 | 5.0/17 | 9.2/23 |
| The status reaches the gateway | 1 hop | 0.7/7 | 1.7/12 | 3.4/17 |
| **In all** | **8 hops and 2 syncs** | **12/41** | **22/61** | **41/80** |
| The same in the other two runs | | 12/32, 15/134 | 25/95, 32/105 | 45/107, 57/169 |
| The first position, beside the prepares | 2 hops | 3.9/16 | 7.8/25 | 13/31 |

The floor of the whole is about 2 ms, counting 0.1 ms for a hop on loopback, 0.5 ms for a sync and 0.15 for the program. Those are round figures, not measured in this run.

- **The lanes' queues are the time.** The program computes for 1% of it. A hop takes 1 ms at 4,000 a second and 5 at 6,000, since a packet waits for a turn of two lanes.
  A replicated write takes about as long as three hops at first, and two near the limit. So the disk matters less as the load rises.
- **No phase owns the tail.** Each has a p99 of 7 to 13 ms at 4,000 a second. That fits a lane which stalls for about 10 ms, wherever a purchase happens to be.
  So a shorter protocol shortens the median, and lanes that never stall shorten the p99.

## One write

The home logs the attempt with its position while the prepares are out, and acknowledges when that entry and all votes are in. The decision is logged later.
[one-write.patch](experiments/commit/one-write.patch) does so with no recovery, so it is a bound. The two builds took turns, and the checker passed all six runs. These are the driver's figures.

| Rate | | Two writes | One write |
| --- | --- | --- | --- |
| 4,000 | p50, ms | 19.2, 14.0, 16.4 | 11.3, 9.7, 10.5 |
| | p99 | 141, 36, 47 | 47, 44, 39 |
| | CPU, ms | 2.52, 2.48, 2.52 | 2.50, 2.46, 2.46 |
| 5,000 | p50 | 33.4, 32.2, 31.2 | 25.1, 22.9, 22.0 |
| | p99 | 79, 110, 70 | 71, 105, 66 |
| | CPU | 2.13, 2.12, 2.14 | 2.15, 2.15, 2.09 |
| 6,000 | p50 | 70.7, 54.4, 48.3 | 53.3, 38.9, 41.4 |
| | p99 | 229, 123, 87 | 153, 85, 84 |
| | CPU | 1.89, 1.82, 1.81 | 1.89, 1.83, 1.81 |

Two writes held 4,000 within a p99 of 50 ms in two runs of three, and one write in all. Neither held 5,000. **Wrong guess: that a shorter wait would save 11% of the CPU.** At an equal rate it saves none.
It would only allow a higher rate at an equal p99, and the p99 hardly follows.

## Can the home still abort beside a dead shard?

[The first model](round-trips.md#a-commit-in-one-replicated-write) says no, once the home's leader is replaced: its successor cannot know whether it has acknowledged.
[one_write_witnesses.py](experiments/model/one_write_witnesses.py) tries a way around that. Shards also send their votes to the home's followers, which keep them in memory and tell their leader.

| Rule | States | Finding |
| --- | --- | --- |
| The ack needs no witness | 6,061 | An acknowledged commit is lost. |
| A follower still witnesses after the successor has asked it | 9,168 | The same. |
| A restarted follower says that it saw nothing | 4,894 | The same. |
| **The ack waits for one witness; an asked follower is fenced; a restarted one is in doubt** | 5,589 | Safe. Holds wait for the dead shard only if the home's leader was replaced and a follower has restarted too. |

So a safe form exists. It puts one hop in the place of the second write, and so would save about 2 of 12 ms, or 5 of 41. It adds about six packets to the 11 to 20 that a purchase has.
The model has one shard and no cancels. A cancel, a status, a backup's cut and a standby's gate would each have to wait for an attempt that may have been acknowledged.

**Not built.** It becomes worth it where a sync or a round trip is long beside a lane's queue, as between regions, or once the lanes' stalls are gone. [A later measurement](path-to-the-ack.md#what-stands-in-the-way) shows a gain at the p99 too.
