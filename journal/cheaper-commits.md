# Fewer messages and less breadth around a commit

**Routing, the front end, the commit, positions and the space are an eighth of a purchase's CPU, spread over sixty classes.** The cache of channels saved 2% of the lanes' CPU.
Removing 3.4 packets of 31 saved nothing, and was taken back. No other cut that we found here is large enough for the yardstick to show.

## What the area costs

One profile of 20 s with async-profiler, on the yardstick's cluster of three lanes and three shards, at 2,600 µs a purchase. A sample counts for the innermost frame of ours.

| | µs | The largest part |
| --- | --- | --- |
| The space: holds, channels, recent deltas | 100 | `Holds` 21, `Channels` 21 |
| RocksDB reads for channels; for tuples | 38; 10 | |
| The router | 65 | `OpenRequests` 20, `HostedServer` 10 |
| The gateway | 34 | `Documents` 9, `Parameters` 7 |
| The coordinator | 27 | `DecisionSender` 7 |
| All nine filters of a shard | about 20 | `ReopenedCalls` 8, `ShardAdmission` 5 |
| For comparison: encoding, framing and parsing all packets; their socket writes | 80; 66 | |

So a packet costs about 12 µs at its two ends, besides the write that it shares with others.

## The counts

`PurchaseCountsTest` runs 2,400 purchases at 2,000 a second on three nodes of two lanes, in virtual time, and bounds these counts.

| For each purchase | Today | If starts share position requests |
| --- | --- | --- |
| Commands; their bytes | 9.6; 6,480 | 9.6; 6,460 |
| Stored keys; their bytes | 8.6; 6,400 | 8.6; 6,350 |
| Lookups | 4.9 | 4.9 |
| Packets of replication | 13.1 | 12.5 |
| Packets for positions | 7.9 | **4.5** |
| Packets of requests and responses | 10.3 | 10.3 |

## The steps

Each figure is one run of the yardstick on a busy machine, with only that step changed. ± is one standard error.

| Step | Lanes' CPU | All CPU | Verdict |
| --- | --- | --- | --- |
| **The cache of channels is sized by bytes.** 8 MiB hold about 14,000 channels of stock, where the limit was 4,096 of any size. | −1.9% ±0.8 | −0.2% ±1.8 | Kept. It helps where a shard has between 4,096 and 14,000 busy channels, which the benchmark has with three shards and not with nine. |
| The starts of a busy lane wait up to 6 ms to share a position request: at a fixed number in flight | +4.2% ±0.8 | +3.9% ±1.5 | **Taken back.** [The patch](experiments/commit/shared-positions.patch) is sound, and passed 340 seeds. |
| The same at 750 a second | +1.4% ±1.7 | +1.8% ±1.7 | |
| The same at an equal wait | +0.4% ±2.6 | +1.9% ±3.2 | |
| **A request meets only the home's guards of its kind.** | | | Not measured: under 5 µs by the profile. It is there because it is plainer. |

**Wrong guess: that fewer packets are cheaper.** On the yardstick's three busy lanes, a turn's starts and commits share a request already, so packets fell only from 15.0 to 14.8.
And writes to peers rose from 3.8 to 4.2. Our guess is that a start which waits leaves in a later turn, and so in a write of its own. The count in virtual time has lanes with nothing else to do.
The patch may still pay on many machines, where each lane has little to do and no two packets share a peer. Nobody has measured that.

## Not built

| Idea | Why not |
| --- | --- |
| Starts that need no position, since a deploy tells every home | A deploy could then not return beside a dead shard. |
| One stream of prepares and decisions, with no response for a settle | Under load a home already sends one batch of decisions at a time, which waits up to 12 ms for another packet and 8 ms for an entry. The yardstick has 0.3 settles a purchase. With nine shards it is about 0.9, or 1.2 packets, and so 15 µs and the 7 of `DecisionSender`: under 1%. |
| Cheaper forwarding | Asking the home directly saves 6 to 12%, but the four packets cost only about 2%. The rest is four hops of waiting, each [1 to 5 ms](one-write.md#where-the-time-goes), which a closed loop turns into fuller batches. No trimming of code removes a hop. A redirect would add one. |
| One switch for the other five filters | `OwnershipFilter`, `Splitter`, `WriteGate`, `ShardAdmission` and `ProgramFence` each test one field and pass the request on. Together they take about 10 µs. |
| A cheaper gateway | Its largest items are 9 and 7 µs. Writing JSON and parsing queries by hand would save about 0.4%. |

## What stands in the way

A purchase's wait is eight hops and two syncs, and a hop waits for the turns of two busy lanes. Its CPU is in no one place.

A position takes longer than its two hops: 3.9 ms where a hop takes 1. It waits for the lane's request in flight, every voter answers on lane 0, and the slower of two answers usually decides.
On one machine the prepares hide that at the median, and it adds 6 to 14 ms at the p99. Through a proxy, on many machines, [it shows at the median too](where-the-time-goes.md). Three things were untried then, and [the path to the ack](path-to-the-ack.md) has what came of them:

- Voters answer on the lane that a request arrives on. The counter must then learn of a change of members before the log acknowledges it.
- A request takes a few spare ticks, so that a commit whose position a read has overtaken need not ask again.
- A proxy has more than one request in flight.
