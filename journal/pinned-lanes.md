# Pinned lanes

**Problem.** Near the limit the p99 of an ack was 2.5 to 3.5 times its median, and the limit is set by the p99.

## How we found it

We timed every turn of six lanes on six cores, at a median wait of 22 ms. Half of the turns took under 0.25 ms, but turns of over 2 ms had a third to a half of the time. We expected saves there, and they were only 1 to 2%.
The long turns were spread over every kind of task. And the lanes were *in* a turn for 75 to 87% of the time, while they *ran* for only 62 to 67%. So they were being preempted.

`/proc/PID/task/TID/schedstat` confirmed it. With three lanes on four cores, and 30% of the cores idle, a lane waited for a core a quarter as long as it ran: behind the collector, a flush, the log's thread or another lane.
An ack passes about sixteen turns, so most acks meet such a wait.

## The options

Two clusters of three lanes on four cores each, side by side, with 40 purchases in flight. The placements were dealt to them in turn, six windows each. The change is fitted over the windows, with a standard error of 2.5 points.

| Placement | Lanes' wait, µs a purchase | A second | Fitted | p50 / p99 ms |
| --- | --- | --- | --- | --- |
| Left to the kernel | 548 | 1,003 | | 37 / 129 |
| Background threads under `SCHED_IDLE` | 423 | 1,053 | +17% | 35 / 113 |
| Lanes pinned | 308 | 1,073 | +11% | 32 / 121 |
| Both | 144 | 1,106 | +25% | 32 / 80 |
| **Lanes pinned, and all other threads kept off their cores** | **31** | **1,184** | **+28%** | **31 / 69** |

**Wrong guess: that pinning is about warm caches.** Pinning alone, which earlier studies had tried, saves 2 to 5% of the CPU and leaves the tail. The gain is in keeping the others away.

`SCHED_IDLE` lost for a second reason. A process without privileges cannot undo it, and on a crowded machine it would starve the collector, or a RocksDB thread that holds a lock.

## When to pin

Pinning is harmful on cores that others use, and a node cannot know whether they do. An option would be off where it matters, and a core chosen by the lane's number would put every node of a machine on the same few cores. So `LanePinning` measures, once a second.

1. It pins only a busy node's lanes, and only if one of them waits more than 5% as long as it runs. On a large and idle machine they never do.
2. It unpins them as soon as one waits as long as before, or 40%. The next trial comes four seconds later.
3. Nodes that share `/dev/shm` claim cores through file locks, so they never collide, and they share the cores that nobody has claimed. A fifth of the cores always stays unclaimed.
4. If those cores are full for two seconds, the other threads get all cores for four. A compiler or a copy is therefore never held to one core for long.

A new thread inherits its parent's cores, so all threads are placed again in each period. The sandboxes' threads keep all cores, since a child process would keep their mask for good.

Three real nodes of two lanes on eight cores, with 80 in flight, switched between the two states five times each:

| | A second | p50 ms | p99 ms | CPU µs | Lanes' wait µs |
| --- | --- | --- | --- | --- | --- |
| Unpinned | 2,912; 3,183; 2,849; 3,265; 3,402 | 20 to 23 | 140; 64; 298; 102; 80 | 1,864 | 187 |
| By the rule | 3,469; 3,639; 3,331; 3,371; 4,212 | 16 to 20 | 86; 56; 87; 49; 54 | 1,691 | 58 |

The machine was busy with other work, and the driver had a single core.

The log's thread waits about 0.15 ms a sync for the spare core. Letting it use the lanes' cores too changed neither that nor the rate, and made the lanes wait again.

**Not measured:** what pinning does to a cold start, kernels older than 6.12, and machines whose network interrupts land on the lanes' cores.

One run had two silent deaths with pinned lanes: `bench death-at-peak --scale 0.2 --rate 1500`, on three nodes of one lane that shared six cores, with ZGC and the warm-up forced on. Every promise held over 82,589 commits, but it **missed the scenario's targets widely**:
the affected purchases had a p99 of 17.8 s, and 17,979 starts were refused. The first death cost under 0.3 s of leadership. The second came four seconds after the first node had rejoined, still warming up, and three shards were without a leader for 5 s.
Three lanes were near their limit before any death, so two could not carry the load. There was no run without pinning beside it, so its share in this is not known.

## With and without, on 12 cores

**On 12 quiet cores, pinning showed no gain in calm trade, and the runs with a death were better with it.** It stays because of those and of the runs above, but it has yet to earn its code on this layout. The next comparison needs longer windows, and a record of how long the lanes stayed pinned.

a4733c413 ran alternately with a copy that never pins, three times each. Three nodes shared 12 cores of an idle 32-core machine.

`./fermata bench --shards 9 --rate 4000 --then 5000 --warm-up 35 --duration 8 --reads 0.1 --loops 6 --server-cores 0-11 --driver-cores 12-31`. Every promise held.

| | Never pinned | By the rule |
| --- | --- | --- |
| p99 at 4,000 a second, ms | 51; 21; 27 | 37; 64; 41 |
| CPU a purchase there, ms | 2.56; 2.12; 2.17 | 2.24; 2.33; 2.25 |
| p99 at 5,000 a second, ms | 122; 65; 73 | 62; 65; **3,647**, with 615 refused |
| CPU a purchase there, ms | 2.10; 1.94; 2.00 | 2.08; 2.09; 2.24 |
| The cores' wait for their host, s | 0.6; 0.4; 0.3 | 0.5; 1.6; **67** |

`./fermata bench silent-death --variant given --rate 2700 --warm-up 18 --duration 3 --loops 4`, on the same cores. All six runs ended with exit code 0, and their cores waited 0.5 to 1.7 s for the host.

| p99 in ms | Target | Never pinned | By the rule |
| --- | --- | --- | --- |
| Calm, just before the death | | **4,481**; 30; 20 | 27; 22; 24 |
| Needs a lost shard | 500 | 3,383; 425; 493 | 484; 356; 457 |
| Needs none | 100 | 3,402; 262; 203 | 222; 132; 232 |
| Later, while the node is away | 100 | 1,668; 1,128; 98 | 82; 53; 112 |
| Was talking to the dead node | 500 | 5,214; 1,645; 867 | 889; 805; 884 |
| Starts refused | 0 | 1,310; 0; 0 | 0; 0; 0 |

The first run without pinning was overloaded before the death, so it says little about the death. It was also that machine's first run, which touches fresh memory.
