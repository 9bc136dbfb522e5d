# Fuller turns: what else was tried for twice the rate

**Problem.** A purchase costs 1.5 times as much with 24 in flight as with 96, since each turn of a lane runs cold code and each write and sync has a fixed price. So we looked for designs that make turns fuller at the same wait.
[Pinning](pinned-lanes.md) and [huge pages](huge-pages.md) have pages of their own. **None of the new designs on this page won.**

## Lanes with roles, and direct links

The spike is [roles-and-direct-links.patch](experiments/lanes/roles-and-direct-links.patch), for `1acd7720`. In each row two clusters of three real nodes ran side by side, on 12 cores each, and swapped cores.
The load was steered to a median wait of 20 ms. Each row is one run against the usual three lanes and nine shards, and ± is one standard error.

| Lanes of a node | Shards | CPU a purchase | Rate | CPUs' wait for the host, s |
| --- | --- | --- | --- | --- |
| Replicas; worker and calls; gateway | 3 | −6% ±4 | **−23%** ±4 | 2 |
| Two for replicas and workers; gateway | 6 | −5% ±5 | −7% ±4 | 94 |
| Two for replicas; worker and calls; gateway. The median wait was 29 ms against 25 | 6 | −5% ±3 | +7% ±4 | 94 |
| As usual, with a link from every lane to every lane | 9 | +7% ±7 | −2% ±7 | 28 |

**Wrong guess: that a core which runs a third of the code on three times the batch is much cheaper.** The 5% is no more than fewer shards give by themselves. What a role gains in code it seems to lose in data, since a workflow's objects then cross cores at every step.
And the busiest role sets the limit while the others idle. The row with four lanes had the longer wait, which is worth as much as its rate.

Direct links save up to four of an ack's sixteen hops, and cost 27% more writes. With pinned lanes, on eight cores, they gave +3% ±5 of CPU and +2% ±5 of rate. On a real network a write costs more than here.

## The windows

| Change | Real nodes on 12 cores | Yardstick with a spare core | Real nodes on 8 cores, pinned |
| --- | --- | --- | --- |
| **Syncs 1.5 ms apart, for 0.5** | CPU −10% ±7; 0.52 syncs for 1.19 | CPU −4.3% ±1.5, at the same median | |
| No window at all | CPU −11% ±7 | | |
| No window for turns | | | CPU +7% ±5 |
| Turns 0.6 ms apart, for 0.25 | | | CPU −1% ±5, rate −4% ±5 |
| Turns 1 ms apart, and syncs 1.5 | CPU −6% ±7, rate −9% ±7 | | |

With pinned lanes on eight cores, seven windows each, syncs 0.5 ms apart cost +5% ±7 of CPU against 1.5, at the same wait. Syncs 3 ms apart saved 2% ±7, and added 2.3 ms to the median.

The first column is too noisy to rank its rows. We took the syncs, which the other run and the earlier study both show. Their window now grows with the lanes' use, as the wait for a lane does, and is unchanged up to a use of one half. The turns' window stays.

## One stream for many shards

Not built. On the yardstick, seven shards for each leading lane cost **38% ±4** more than one, and the lanes 29% more, at a median wait of 58 to 61 ms. A purchase then has 25 packets for 12, and 2.4 syncs for 1.3.

Shards already share a lane's link, its write and the node's sync. What a shared envelope could still save is small in the profile: of 780 µs more, MicroRaft and the envelopes have about 55, the log's index 28, and the state's writes and flushes 52.
The rest is spread over everything, since each shard's commands come in smaller batches and wake more turns. To end that, shards would have to share one *log*, with one leader, and so give up moving and failing over one by one.
Fewer shards, which [split when they must](splitting-by-itself.md), are that design already.

## Sealing an entry once

Not built, since the profile of real lanes does not support the 130 µs that we had guessed. Of 3,500 µs, the copy in `Host.send` has 9, `Frame.write` 19 and `Frame.read` 13, most of it for small packets, and sealing on three disks 8 to 12.
The log's cost is its system calls, and the links' cost is the kernel's write: 200 µs. A busy shard's entries already confirm its lead.

## Fewer active lanes at a light load

Not built, because its bound is far from the half that we wanted. Three clusters ran side by side, each in one JVM, with three windows of 7 s. One lane is what any scheme for parking lanes could reach at best.

| Each node has | 25 a second: CPU ms a purchase | Wake-ups | Writes | Nearly idle: CPU ms a second | Writes a second |
| --- | --- | --- | --- | --- | --- |
| Three lanes, nine shards | 14.8 | 197 | 56 | 100 | 530 |
| One lane, nine shards | 13.3 | 157 | 49 | 72 | 350 |
| One lane, three shards | 11.1 | 142 | 44 | 73 | 300 |

At 25 a second nothing is batched, so a purchase has its 15 syncs and about 35 packets however many lanes there are. An idle cluster's cost is its heartbeats and pings, and the ticks of 25 ms by which it finds a dead node within 125 ms.
In a profile of three real nodes, sending and receiving those and sleeping between them had half of the lanes' time, the ticks a quarter, and ZGC's director a tenth as much again. Halving either figure therefore means finding failures later.

## All of the day's changes together

**The target is missed.** It was twice the rate of `804cb734` within a p99 of 50 ms, for half the CPU. `fc6a98db` has all of the day's work on the data path and the commit too. At a like median it carries about 1.2 to 1.4 times the rate, for about four fifths of the CPU.

```sh
./fermata bench --shards 9 --rate 4000 --then 6000,7000,8000 --warm-up 30 --duration 7 --reads 0.1 --loops 6 --server-cores 0-11 --driver-cores 12-31
```

The builds took turns on a quiet machine of 32 virtual cores, and `804cb734` had `--then 5000`. The CPUs waited 0.4 to 3.2 s a run for their host. Nothing was refused, and every promise held.

| A second | Build | p50 / p99 ms, in each run | CPU ms a purchase |
| --- | --- | --- | --- |
| 4,000 | `804cb734` | 24 / 75; 18 / 62; 38 / 88 | 2.62; 2.58; 2.69 |
| 5,000 | `804cb734` | 43 / 94; 35 / 73; 39 / 88 | 2.10; 2.11; 2.14 |
| 4,000 | `fc6a98db` | 14 / 41; 12 / 50.1; 15 / 49.6 | 2.45; 2.32; 2.46 |
| 6,000 | `fc6a98db` | 39 / 99; 23 / 95; 39 / 495 | 1.77; 1.72; 1.78 |
| 7,000 | `fc6a98db` | 71 / 166; 46 / 104; 43 / 98 | 1.62; 1.58; 1.60 |
| 8,000 | `fc6a98db` | 75 / 1,431; 58 / 1,164; 62 / 486 | 1.43; 1.42; 1.40 |

No rate below 4,000 was run, so the old limit within 50 ms is not known. The new one is about 4,000.

**That is less than the single steps promised.** Huge pages and pinning alone had shown 1.1 and 1.15 times. One suspect is that the lanes were not pinned for long enough. The first node's log shows a pin of ten seconds or more only once or twice in a run,
but each later rate had only eleven seconds of load, after a pause that unpins them, so the log cannot tell. A node that gives up or spills also runs on its neighbours' lanes' cores, and may make those give up too.
The next step is to measure for what share of the time the lanes are pinned on 12 cores, in windows of 30 s, and against the same build without pinning.

## What stands in the way

With pinned lanes, the lanes are the limit: they take 1.2 to 1.7 ms a purchase at a median wait of 15 to 20 ms, by the state of the host. Nine lanes at 85% need 0.95 ms for 8,000 a second.

| Of all CPU, in one profile of saturated nodes | % |
| --- | --- |
| The workflow's own path: interpreter, JSON, worker, calls, home, commit, router and gateway | 44 |
| HTTP/2 | 6 |
| Raft, frames and encoding commands | 9 |
| The loop, and the kernel's sockets and wake-ups | 12 |
| RocksDB: lookups on the lanes 3, and the rest off them 6 | 9 |
| The log's thread | 11 |
| The collector, and other threads | 8 |

No method has over 3.5%, and those that come closest are system calls. With the smaller batches of a shorter wait, sockets, wake-ups and syncs grow to a third. What we would try next:

1. **Even out the lanes.** In one run the busiest used 91% of its core while others used 77%. The hot item's shard, the positions and the clients' few connections all land where they happen to.
2. **Compress a diff once, and off the lanes.** Between hosts each link compresses it for itself. By LZ4's speed in the log that is 1.5% of the lanes, and two stalls of 2 ms for each save. Loopback does not show it.
3. **Fewer lookups of absent keys.** One costs 20 to 25 µs, since it asks the filter of each of six sorted runs.

A harder purchase was timed once against `804cb734`, with both clusters and the driver crowded on three cores: approvals after 35 s, 3 to 18 suppliers, three lines and quotes of 2 KB. With all of the day's changes up to `492fe947`, it took
18% ±10 less CPU, and the lanes 10% ±5 less. Threads other than the lanes had a third of it, so under that load they would fill the spare core, and spill onto the lanes' cores.
