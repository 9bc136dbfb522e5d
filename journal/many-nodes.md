# What breaks on many nodes, and the second attempts

The [first runs on 300 nodes](first-runs-with-resharding.md) missed the targets for a lost leader, a lost zone, the peak and the ceiling, and named a suspect for each.
This page has what was done about each. [An earlier page](earlier-scale-page.md) has the results. Unless a line says otherwise, the figures here are from one run on 12 virtual
machines of 4 cores, with a round trip of 1 to 3 ms and a sync of 1 to 2 ms, and every result was checked.

## A new leader that had never led

**Decision: where there are more nodes than replicas, fill a node with three replicas before the next gets any.** Every follower then leads another shard.
At first we did so from more nodes than *shards*. `ChaosIT` then waited in vain for a fifth node to get its share of four shards (seed 271465571575928).
Between the two limits a follower may still lead nothing, and a cluster that crosses the limit moves up to two thirds of its replicas.

Three shards on 12 nodes also leave six followers that lead nothing. We froze the hottest shard's leader at 700 purchases a second, and counted each thread's CPU on its successor.

| | Spread (`5d74040b`) | Filled, and with the changes below |
| --- | --- | --- |
| The compilers' cores in the first four seconds | 1.57, 1.27, 0.81, 0.81 | 0.33, 0.16, 0.20, 0.09 |
| The longest wait | 1,046 ms | 854 ms |
| The p99 from 2.5 to 8 s after the freeze | 71 ms | 48 ms |
| CPU a purchase before the fault: nodes, machines | 8.7, 15.8 ms | 5.8, 10.0 ms |

So the guess about the JIT was right: the warm-up in memory leaves over a core of compiling to do. **But the stall of 9 s did not reproduce.** A fourth core absorbed the compilers here, and the
successor had 11 peers to meet, not 300. So we removed every suspect that we had.

| Option | Verdict |
| --- | --- |
| A warm-up with real sockets, RocksDB and HTTP | Not built. It cannot run the user's program, it opens no connections, and each start would pay for it. It is the only one of these that would help a cold cluster, **which is as slow as before.** |
| Rotate the leads now and then | Rejected. Each turn is a small failover. |
| Followers apply the log, and hold connections open | Rejected. [Not applying](followers-take-diffs.md) saves a quarter of all CPU, and the leader's code would still be cold. |
| **Fill nodes** | Chosen. It needs no new work at run time. A node's three shards also share their packets. |

The price: 64 shards use the disks of 66 nodes, and not of 192. To use more nodes, add shards. And if the number of shards is no multiple of three, one or two shards have a follower that leads nothing.

Three smaller changes keep the successor's peers few.

- **Spare nodes run workflows only while a leader's lane lags.** They had always got a fair share, which was 78% on 300 nodes. That put two more hops before each ack, and gave the hottest leader 300 peers in place of 64.
  Nodes without storage, and followers that lead nothing, still get their share at all times.
- **An election is not announced to spare nodes** that have not been in touch. It had made the winner open a connection to every node.
- **Clients fall back on a home's other replicas.** The load driver had sent a lost leader's requests to all 300 nodes in turn, each of which then connected to the successor.

On 300 nodes (`4ab5ebf7`) the same fault then cost an affected p99 of 0.65 s, where it had cost 8.8. The successor's compilers took 0.1 to 0.25 of a core. A zone cost 1.4 s, where it had cost 3.7.

## The purchase that waited 34 s

Its logs are gone, so **we cannot prove the cause**. `LongFreezeTest` freezes a third of 18 simulated nodes for 28 s. In 40 seeds no purchase waited over 3.3 s.

Reading then found a bug that fits. A response can be lost on the leader's side alone: with a relay that freezes, or with a connection that never opened. The asker sends by another path, so it
notices nothing. An ordinary request is repeated after a second, but a long poll only after its whole hold, which was 60 s, or when the lead moves, as it does some seconds after a zone returns. That run had hundreds of relays, a third of them
frozen. Responses and pongs now carry the sender's count of lost links, and an asker repeats its long polls when that changes (`LostResponseTest`). Repeating every long poll each few seconds would
have been simpler, but costs 10,000 requests a second with 50,000 waiting. In the next run on 300 nodes, no ack took over 2.4 s.

## Positions

Each lane asked all five voters, so at 20,000 commits a second each voter got nearly 20,000 packets and sent as many.

| Option | Verdict |
| --- | --- |
| Ask only a majority | Rejected on paper. With three answers the highest must be written back, which under load is nearly always. That is as many packets, and two round trips. |
| One request for all lanes of a node | Rejected on paper. With one shard for each node, only one lane asks anyway. |
| A tier of proxies, as in FoundationDB | Not built. It scales furthest, but needs nodes with a role of their own. |
| **One voter as a proxy, while the counter gives over 2,000 positions a second** | Chosen. A commit costs its lane 2 packets and not 10, and each of four voters gets a quarter of the requests. |

The proxy adds a request to its own next batch, which starts after the request arrived, so [the counter's argument](leaderless-counter.md) holds unchanged. The model was not extended. A quarter of the simulation's seeds
always use proxies. A late proxy costs four usual waits, and at least 10 ms, after which the lane asks all voters.

We feared the extra round trip, and a first pair of runs at 5,000 a second seemed to show it: a median of 55 to 60 ms against 31. But the first had lost 13% of its time to the hosts, and could not be checked, since our script ended it early. One cluster then
switched every 5 s. The median second had a p50 of 28.2 ms and a p99 of 69.0 with proxies, and 29.6 and 68.8 without. The fetch runs beside the prepares, which take as long.

Placement gives voters no weight. Where there are spare nodes, the voters are on those, and now run no workflows either.

## The hottest leader's packets

A purchase sends its item's shard a check, a prepare and a settle. With hundreds of peers no two of them share a packet. Only the prepare is waited for by an ack. So a leader that serves over 3,000 requests a second advises
its askers to hold the other two for up to 32 ms, until a packet to that node leaves anyway, and their responses wait likewise. Between nodes that talk all the time this delays nothing. Where it does, a read of a hot channel waits that much longer for its holds.
It was not compared alone: the case needs hundreds of machines. With it and the proxies, 300 nodes had a p99 of 80 ms at 20,000 a second, and not 173, and 160 ms at 30,000, and not 6.8 s at 32,000.
At 43,000 the hottest leader sent 2.2 packets with each write. [It is still the limit](earlier-scale-page.md#the-ceiling).

`GET /v1/cluster` asks every replica, and each client fetches it every 5 s. The load driver asked each node in turn, which made every node connect to all others. It now keeps to one node, as the Java client does.
**With thousands of clients on hundreds of shards, the map should come from the view instead.** That was not built.

## A machine that loses time to its host

Such a machine stops for some milliseconds at a time. One that lost 20% had a mean lag of under 1 ms and a round trip of 5 ms against 3, far within the tolerances. Yet its two shards of 24 were the homes of 58% of the slowest hundredth.
Linux reports this time as steal, so it is now a fifth indicator, with a tolerance of 20%. Lower tolerances for lag and round trips would have blamed nodes for every collection and burst.
A node that is set aside has less to do and so loses less, and returns. The doubling cool-down bounds that.

**The first form did harm.** In the scaling runs (`d129c86f`) it set aside one of 9 busy nodes for 82 s, and three of 27. Their neighbours then led half as much again, and the one of 9 came back half cold, at 7,000 a second, with waits of up to 9 s.
A machine that loses 30% still does 70% of its work. So steal now counts only while that machine, and most others, are at most 40% busy.

One run of the peak on 12 nodes was stopped during its ramp, unchecked, to take this correction.

## Deaths that come close together

`bench reshard` once had a p99 of 9.6 s, and was then made to wait for recovery between deaths. The first form is back as `--variant hasty-deaths`: it kills a node, starts it 3 s later, and kills the next after 3 s more. Three nodes shared one machine (`416049bc`, before its last rebase).

| Cores for all three | A start takes | Time with only one node up | p99, worst |
| --- | --- | --- | --- |
| 6, at 200 a second | 3.4 to 5 s | 0.4 to 2 s after each death | 2.4 s, 3.8 s |
| 2, at 100 a second | 5 to 8 s | 2 to 4 s after each death | 58 s, 65 s |

**The schedule takes the majority away**, whenever a start takes over 3 s. In the part of the second run's logs that we read, all but two elections came within about a second of a second node's return. Each leader was then a JVM a few seconds old, on less than a core, and was
killed before it had worked off the backlog. Both runs kept every promise, and the resharding ended once the deaths did. We found no fault in the system, and changed nothing. The first run's logs are gone, but its machine was overloaded, so its starts were slow too.

## Later

Filling nodes, and setting a machine of a large cluster aside for steal, were replaced: see [idle machines](idle-machines.md).
