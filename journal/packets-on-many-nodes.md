# A purchase's packets on many nodes

**Problem.** On 78 machines of 3 cores with 64 shards, a purchase took 44 packets and 9.3 ms of CPU in the nodes, and as much again in the network's tunnels. Three nodes need 12 packets and 2 ms.
Each home sees 80 purchases a second there, so nothing batches by itself, and each packet wakes a thread with cold caches. The target was 22 packets.

**We missed it.** In virtual time, the steps below take a purchase from 51.5 socket writes to 33.2, and from 4.6 log entries to 3.1. They also save TCP segments that no counter of ours shows.
Those are counts. This page claims no gain in CPU or in a wait, which only real machines can show.

## Method

[`census`](experiments/packets/census) runs real lanes and replicas in virtual time, with two lanes on each node, 79 purchases a second for each shard, skewed keys, 3 to 18 suppliers and clients that ask any node.
The approval comes after 2.5 s, which is long enough for a workflow to park. A *message* is what `fermata_packets_sent_total` counts. The messages that take one link at one moment share a *write*.
Virtual time has no queues and no HTTP. Each figure is one run.

## The count

| For each purchase | 33 nodes, hops of 1.25 ms: before | After | 78 nodes, hops of 2.25 ms: before | After |
| --- | --- | --- | --- | --- |
| Between a gateway and the home: the start, the long poll and the approval | 5.8 | 5.8 | 6.0 | 6.0 |
| The check before the calls | 2.0 | 1.9 | 2.0 | 2.0 |
| Its leader's pings | 3.5 | 0 | 3.0 | 0 |
| Prepares and votes | 3.9 | 3.8 | 4.0 | 3.9 |
| Settles and their acknowledgements | 3.8 | 3.9 | 4.0 | 3.9 |
| Positions | 12.6 | 6.3 | 7.9 | 6.3 |
| Raft's appends and their answers, and diffs | 18.8 | 12.6 | 18.9 | 12.3 |
| Pings for long polls | 0.5 | 0.1 | 2.5 | 0.7 |
| Pings that measure | 1.0 | 1.0 | 1.3 | 1.6 |
| Workflows that run on another node | 0 | 0 | 3.2 | 0 |
| **Messages** | **51.9** | **35.6** | **52.7** | **36.7** |
| **Writes** | **51.5** | **33.2** | **51.7** | **34.8** |
| Log entries, each of which takes three syncs | 4.6 | 3.1 | 4.7 | 3.1 |
| Of those, with neither a hold nor a decision | 1.8 | 0.2 | 1.9 | 0.2 |
| From the approval to the ack: p50; p99, ms | 12.6; 14.0 | 12.5; 13.9 | 21.2; 27.7 | 20.9; 24.0 |
| From the start to the first call | 16; 23 | 39; 63 | 29; 43 | 53; 82 |

"Before" is 4512add65, and "after" is 6f9f821f3. The workflows on other nodes were removed by a change to placement, not by this page's steps. So the first two columns show what those gain.

We did not count wake-ups. By the code, an entry wakes about ten threads on its three nodes, and any other message one or two.

An idle node sends 125 messages a second. Of those, 80 are the pings that measure four peers and their answers, 34 are Raft's heartbeats and theirs, and 4 are for the control group. None of that grows with the cluster.
Only two things grow with the square of the nodes: the pings for long polls, since every gateway has some open at every home, and the transport's keep-alives.

**Wrong guesses.** We expected Raft's commit notices, the quotes' answers, watches and diffs to matter. A busy shard sends no empty append, the answers and settles already shared other entries, the purchase sets no watch, and diffs are 0.1.
We had not expected positions to be a quarter of all messages, nor that a *start* fetches one, to learn of deploys.

## The steps, each by itself

| Step | What it changed |
| --- | --- |
| A new workflow's check and first append wait for an urgent entry | 8.1 messages fewer on 33 nodes, of which 0.4 are the next row's. |
| A lane with long polls at over 16 nodes pings each less often, by up to four times | 2.5 messages became 0.6, on 78 nodes. |
| An append that only parks waits too | 3.0 fewer, which is 0.74 entries. |
| Only as many lanes serve as proxies as the counter's rate needs, and a start's position waits up to 15 ms for a commit's | Positions fell from 12.6 to 7.3. The two were not counted apart. |
| The voters of a large cluster use proxies too | From 7.3 to 5.5. |
| A settle's acknowledgement waits up to 250 ms for another packet | 1.9 writes fewer. The messages stay. |
| Four lazy commands get an entry of their own, and a lane without a proxy asks at once for a start | 2.0 writes **more**. See [three nodes](#three-nodes). |

### Waiting for an urgent entry

Such a shard writes 230 holds and decisions a second, so work that waits for the next one waits for 4 ms on average. A check needs no pings then, since the entry's commit confirms the leader.
The difficulty is to know that an entry will come.

| Rule | Verdict |
| --- | --- |
| Always wait | Rejected on paper. A lone workflow would pay the whole window twice. |
| Wait while the lane is busy, as the batch window does | Rejected on paper. These lanes are a quarter busy, and the window is shut. |
| Wait while urgent entries are frequent | Not enough. A client that starts each purchase when the last has committed makes frequent entries, and none while it waits. |
| Also judge the waits that were not made, by whether an entry followed | Rejected on paper. That client's entry always follows, because nothing waited. |
| **Wait while they are frequent, and pause for 3 s when over one wait in nine times out** | Chosen. `PiggybackTest` has that client. |

Only a workflow's first calls wait. Otherwise one with a hundred rounds would be delayed in each.

### Proxies

A proxy's lane sends its next round as soon as the last has ended, so its traffic follows the round trip and not the load. Four proxies with two lanes each, and the voters' own requests, made 3,000 rounds a second of eight messages.
All of those fell on five nodes, which also led shards. Now the lanes of one number share one proxy for each 4,000 positions a second.

The price is that a slow proxy delays more commits, until a lane's patience ends and it turns to the next.

### TCP's own packets

A link between two of 78 nodes carries about eight exchanges a second. [`acks.py`](experiments/packets/acks.py) counts the segments for each exchange at that rate, on loopback:

| Delayed acknowledgements are asked for | Never | Every 250 ms | Every 50 ms | Every 25 ms |
| --- | --- | --- | --- | --- |
| The response takes another connection | 3.70 | 3.41 | 3.28 | 3.22 |
| It takes that of its request | 3.29 | **3.08** | 2.94 | 2.90 |

Each lane wrote to its own connection, so half of all responses took another one than their request. A response on a quiet link now passes to the asker's lane before it is written, and not after it is read.
The link's tick asks for delayed acknowledgements, since a timer of their own would gain little. A purchase has about eight such exchanges.

A link that had received something also sent a keep-alive at its next tick, which TCP then acknowledged. It now waits one more tick for a packet that serves as well.
A silent link is closed one tick later too, so a pause that was harmless still is. We did not count the keep-alives.

## Three nodes

`./fermata yardstick` compared three saturated nodes with da3ab65d3, on six cores of a crowded machine. These are leads, from one run each.

| Build | The lanes' CPU | Purchases a second | Socket writes: before; after |
| --- | --- | --- | --- |
| All steps but the last | +2.3 ± 1.2% | −7.3 ± 3.1% | 1.98; 2.17 |
| And a response stays on its own lane's link if that is busy | +4.2 ± 1.4% | −5.9 ± 2.4% | 1.86; 2.08 |
| And the last step | −0.3 ± 0.8% | −1.0 ± 3.0% | 2.17; 2.19 |

**Wrong guess: that the responses' way cost those writes.** That load keeps 96 starts in flight, so a start that takes longer lowers the rate, and the batches shrink. Starts there come in groups, which are worth an entry without waiting.
On many nodes that rule costs a fifth of an entry, since purchases that were released together also park together. Not counting the parks might win that back. We had no time to try it.

## What stands in the way

With three replicas, two holds and a decision are 11.5 messages, and the prepares 4. A gateway that is not the home adds 6, the check 2, the settles 4 and the positions at least 2. That is 29.5, between nodes that exchange too little for messages to share writes.
So 22 needs another protocol or another client, and not more waiting:

| Idea | Saves | Why not now |
| --- | --- | --- |
| Clients ask the home | 6 | The Java client does. It changes the load, not the cluster. |
| [Sending an entry to one follower first](light-load.md#what-lost) | Up to 5 | It lengthens the tail, which is the other target. |
| Settles wait for the next prepare to their shard | Up to 2 | A home has one for an ordinary shard every 400 ms, and reads would wait for that. |
| The home, and not the gateway, makes sure of the latest deploy | About 1, and 15 ms of a start | It changes how a promise is kept. |
| [The commit in one write](one-write.md) | No packet, but a write of the ack's wait | Its model does not cover cancels, backups and standbys. |

The urgent path itself has as many hops as before. It gains only by meeting fewer syncs and fewer other packets.
One run on 78 real machines had the first four steps and the new placement. A purchase took 31 packets there, where it had taken 44. Its position took 10.9 ms at the median, over round trips of 3.2, and so added 2.8 ms beyond the votes.
A proxy costs two round trips, and half of a third while its last round is out. Overlapping its rounds would save about 1 ms, and double the voters' traffic. Keeping shards' leads off the voters is the better thing to try.
