# The scenarios from `4b396e2` to `b3c44580`

These runs were made while the scheduler, retries and large shards were being built, so each section names its own commit. Most had 12 cores for
the nodes. No run had a wrong result, and missed targets are in bold. [Scenarios](../docs/scenarios.md) has the present figures.

## Long histories, contention and a lost coordinator

One run each of `20ee046`, two at a time, on a machine of 32 virtual cores that was overloaded by other work (load average 27 to 87).

| Scenario | Target | Measured |
| --- | --- | --- |
| `long-history`: 40,000 matches, 400,000, shared | At most 1,000 events replayed | 738, 403, 18 |
| | Running again within 2 s of the kill | 1.07, 0.96, 0.92 s |
| | Ten times the history costs at most 1.5 times | 0.90 times |
| `hot-counter` | All 5,000 commit, and no answer is fetched again | Yes, in 47 s |
| | At most 3 rewinds each | 1.0 |
| `work-queue` | 100,000 jobs done once, under 5% rewinds | Yes, without a rewind, at 4,197 a second |
| | A take costs the same as with 1,000 jobs | 1.04 times |
| `lost-coordinator`: one death, the successor too | 2,000 in flight; all outcomes within 3 s | 2,200; 1.32, 1.76 s |
| | All holds gone within 3 s | 2.03, **3.25 s** |

Long histories read the same tuple, or keep theirs private. A workflow that takes more than about 100,000 *different* tuples is
halted, with a message that says so ([limits](../docs/writing-workflows.md)).

## Suppliers, outages and migration

Two runs each of `0b850e2`, on a quiet machine, with `--rate 500 --server-cores 0-11 --driver-cores 16-23`. No result was wrong. Two targets are missed, and are in bold.

| Scenario | Target | Measured |
| --- | --- | --- |
| `unfriendly-suppliers --warm-up 12 --duration 12` | Every purchase commits, and no call has two keys | Yes, with 85,000 repeated requests a run |
| | p99 within twice that with polite stubs | **2.23 and 2.38 times**: 27 and 24 ms, against 12 and 10. Later, at `20ee0463` on 8-core virtual machines: **2.80** in one run at 250 a second, and 0.89 and 1.36 at 120 a second after 40 s of warm-up. Two attempts at it made no measurable difference ([journal](retries.md#two-attempts)) |
| `migration --warm-up 5 --duration 8` | 50,000 within 60 s, with a node killed | 21.3, 19.9 s. Other purchases' p99 was 38 and 50 ms, against 7 and 8 |
| | No call is repeated | None |
| `service-outage --warm-up 10`, of 60 and 30 s, at 1,000 commits a second | Every call is delivered | Yes; the backlog within 2.4, 2.1 s |
| | Purchases' p99 within twice the calm one, in the outage | 0.75, 0.73 times, with 42 and 68 attempts a second |
| | The same while the backlog is sent | **3.7 and 2.1 times**: 45 and 26 ms ([journal](after-commit-calls.md)) |

## Stalls, crowds and size

These ran on a machine of 32 virtual cores, **two clusters at a time**, each pinned to 12 cores and its driver to 4. The host
was short of processor time meanwhile, so latencies are worse than those of a cluster that is alone. No result was wrong. Misses are in bold, and
[the journal](scheduler.md) says what is known about them.

| Scenario | Target | Measured |
| --- | --- | --- |
| `takeover`: a million sleepers on one shard, three kills | A gap in commits of at most 2 s | On tuples 0.81, 1.01, 0.75 s; on timers 0.62, 0.59, 0.37 s |
| | A wake just after the kill, within 2 s | By a timer 0.7 s at most. By a tuple 0.64, 0.31 and 0.20 s, in [a later run](takeover.md#waking-before-the-scan-has-ended) |
| `stall --variant given --rate 3500` | From 10 s after a freeze of 2 s, nothing is refused | Nothing, after a cold start, one node's freeze and that of all |
| | And the p99 is within 50 ms | 39, 47 and **80 ms**. Memory grew 1.08 times |
| `large-shard` at 8.2 GB, with 200 purchases a second | A rebuild and a backup finish, both at once | In 120 and 108 s. The backup verified, and 300 of 300 tuples read back |
| | None: purchases meanwhile | p99 of 63 ms, against 48 before. 18 of 31,198 were refused. No node had over 1.8 GB resident |

`takeover` is of `4b396e2`, and the others of `2e4f4e4`. The stalls kept their data in memory. So did two of the large shard's four nodes,
and its copy was allowed 96 MiB a second, twice the default. **No shard has had 20 GB of tuples.** `LargeWorkflowsIT` sends a history of 40 MB to a worker on another node. `overload` has not been run
since the scheduler was replaced.

A shard with three replicas, 22 GB on each disk and 8.6 GB of tuples ran at `5d74040b`, on machines with 3 GB of page cache. Under 200 purchases a second,
a wiped replica was rebuilt in 297 s while a backup took 183 s. The backup verified. The p99 was 136 ms, against 69 before, and the slowest purchase took **4.7 s**.
[The journal](large-shards.md#three-replicas-on-machines-with-less-memory-than-data) has the details, and what cache misses cost.

### Crowds

`hot-item` ran alone on a quiet machine, with the nodes on 12 cores. "Before" is just before `bae3a0aa`. On busy or virtual machines [it takes up to twice as long](scheduler.md#the-crowd-on-quiet-cores), and misses.

| | 5,000 settled, within 1 s: before; after | Other purchases' p99, within 100 ms: before; after |
| --- | --- | --- |
| Enough stock, which runs first | 0.71; 0.88, 0.82 | **132**; 75, 79 |
| Scarce | 0.86; 0.87, 0.73 | 99; 76, 72 |
| Hot buyer | 0.62 | 52 |
| Crossed | 0.66 | 59 |
| Penniless | 0.70 | 55 |
| Readers | 0.71 | 41 |
| 4,000 over HTTP/1.1, where the p99 may be 250 ms | 0.49 | 149 |

"After" is a build with the cache of flows of `b3c44580`, and with a throttle on refused starts that was then dropped.

[Costly requests](costly-requests.md) lists the single requests and floods that were tried, and those that still slow others.

### Stalls

The target: at 70% of the sustained load, nothing is refused and the p99 is within 50 ms from 10 s after a freeze of 2 s. A cold start gets 20 s more.

`stall --variant given --rate 2500 --reads 4 --keys 20` ran twice on a quiet machine, with the nodes on 12 cores: just before `bae3a0aa`, and on a later build with the throttle on refused starts that was then dropped.
That shape sustained 3,500 a second, the highest rate tried, with a p99 of 49 ms. So 2,500 is 71% of it.

| | Recovered after, s | Purchases refused until then | Then: refused; p99; slowest read |
| --- | --- | --- | --- |
| Cold start | 13, 15 | 15,162; 13,861 | 0; 43, 32 ms; 107, 67 ms |
| One node frozen | 2, 1 | 6; 0 | 0; 38, 37 ms; 194, 104 ms |
| All frozen | 4, 2 | 1,051; 0 | 0; 41, 34 ms; 89, 76 ms |

Memory grew 1.09 and 1.05 times.

`stall-requests` searches for the sustained rate of other traffic, whose clients repeat every refused request after a second. It ran once for each row, at `bae3a0aa`, on a virtual machine with
the nodes on 6 cores and the driver on 2. A search that allows a p99 of 300 ms gives a rate near saturation, and so a harder test.

| Variant | Allowed p99 | Sustained a second | p99 in ms after the cold start; one frozen; all frozen |
| --- | --- | --- | --- |
| `every-key` | 50 | 1,991 | 22; 26; 24 |
| | 300 | 7,465 | 50; 65; 131 |
| `transactions` | 50 | 6,192 | **75**; 46; 41. Nothing was refused |
| | 300 | 11,944 | **It did not recover from its cold start** while the load lasted ([journal](scheduler.md#starts-that-are-repeated-for-ever)) |
| `children` | 150 | 6,163 | **It did not recover**, and the driver's cores were saturated. This was before child starts got their turns |
