# Round trips, syncs and bytes between real machines

## The problem

With a round trip of 4.5 ms and syncs of 2 ms, the median from answer to ack should be 25 ms. Three round trips and two syncs are 17.5 ms.

`latency.py` in [experiments/hot](experiments/hot) runs real purchases through a proxy that delays, with a preloaded library that slows each sync. Every result is checked.
`latency.py BUILD 6 6 600 4.5 50 3` is six nodes at 600 purchases a second. On a quiet machine its medians were **28.2 to 28.9 ms**, and its p99s 35 to 45.

## An entry waited for two syncs

That run had 4.3 syncs of 2.3 ms for each purchase, so each node's disk was syncing 99% of the time. A new entry then waits for the sync that is under way, and for its own.
The next entry could not leave before both had ended, since MicroRaft counts a leader's copy only when all of its log is durable.

| Option | Verdict |
| --- | --- |
| Append anyway, and let the followers commit | With one follower down, nothing would commit until the pipeline was full. |
| Let MicroRaft believe that all is durable, and hold followers' answers back | It would send their entries again. |
| **Tell MicroRaft the durable index** | Chosen. It is our only use of its classes beyond the interfaces, and replaces the deferred flush. |

An entry now follows after 2 ms, if syncs take longer than that and the lane does not lag. So quick disks and saturated lanes batch as before.

| | Before | After |
| --- | --- | --- |
| A write in virtual time, with a round trip of 8 ms and syncs of 10 to 30; with one follower down | 36.9; 39.6 ms | 26.4; under 33 |
| Three real nodes on crowded cores, with all delays four times as long: two medians | 106, 100 ms | 94, 87 |
| Packets a purchase, there | 25.5 | 32 |
| The six nodes above on the quiet machine, one run each: the medians of its windows | 28.2 to 28.9 ms | **25.0 to 25.1** |
| Their p99s | 35 to 45 ms | 32 to 35 |
| Packets a purchase, there | 28.5 | 32 |

**Wrong guess: that always pipelining had ended this wait.** It had ended the wait for the round trip, and left that for the sync.

## The check before the calls

A check needs its leader confirmed. If an entry was about to leave, that stood in for the ping, and its answers come only after a sync. Under the same condition as above, the leader now pings too.
That takes one sync from the time to the first call, and nothing from the ack. It is shown only in virtual time.

## A commit in one replicated write

The home would log the attempt with its position while the prepares are out, and ack on the votes. That saves one round trip and one sync: 6.5 ms of the floor, and about 9 of the 28.
[one_write.py](experiments/model/one_write.py) searches every history in which one shard may die and the home's leader may be replaced.

| Who may abort while a shard is dead | Finding |
| --- | --- |
| Nobody | Holds on sound shards wait for the dead one. |
| The first leader, if it has not acked | Safe, and as today while that leader lasts. Its successor cannot know whether it acked, so the holds wait. |
| Any leader | An acknowledged commit is lost. |
| Any leader, and the ack waits for the logged decision | Neither. This is today's protocol. |

The second row is better than we had thought. But the death that takes a shard's majority also deposes that node's leaders, so its two faults come together. **Not built.**

## Bytes, and not packets

Six machines of four cores at 5,000 purchases a second sent 37 TCP segments for each. Their network, a tunnel, took a core of each machine, and load raised its round trip from 1 to 7 ms.

**Wrong guess: that these were our packets.** [trunk.patch](experiments/hot/trunk.patch) lets a node's lanes share one link to each far peer, on a thread of its own, and paces its writes.
One warm cluster switched between these, twice. Two of its machines lost 15 to 25% of their time to their hosts.

| Gap between writes | No trunk | 0.5 ms | 1 ms | 2 ms |
| --- | --- | --- | --- | --- |
| Median, ms | 99, 101 | 92, 82 | 89, 103 | 88, 106 |

The segments stayed the same, and the CPU rose by 4%. They were the tunnel's own, of 1.4 KB. A purchase had only 5.3 writes, but **43 KB**.

A capture of three nodes had 35 KB. Each of two followers gets 8.0 KB of log and 7.8 KB of diffs. Of the log, the intents are 2.7 KB, the answers 1.1, the start 0.8, the prepares 0.8 and the attempt's parts 0.7.
No field is worth cutting alone, but all of it repeats. [Sizes.java](experiments/hot/Sizes.java) compressed the captured writes:

| | Writes of 5 KB | Of 12 KB | Diffs | ns a byte |
| --- | --- | --- | --- | --- |
| **LZ4, each write alone** | 2.9 times | 3.0 | 3.0 | 1.2, and 0.3 to expand |
| One deflate stream, at level 1 | 3.8 | 3.9 | 3.3 | 7 to 13 |

So a write of 1 KB or more to another host is compressed with LZ4. By these figures that costs about 60 µs a purchase. Compressing each entry once at the leader would cost less, but changes what is stored.

## Not built

| Idea | Why not |
| --- | --- |
| Rests that shrink as the round trip grows | Ending the old rests had saved 4 ms. [Today's](lanes-and-the-log.md) cost 0.5 ms in all, and save 7% of the CPU. The rest after a sync counts from its beginning, so a sync of 2 ms has none. |
| Settles that ride on prepares | They are 2 of 9 commands, and under 1% of the bytes. Requests, commit, dispatch and replication take 75 of 470 µs in one thread, so at most 4% could go. A home has a prepare for a shard every 30 ms, and a read straight after an ack would wait for that. Settles already share writes and entries. A trial that sent only every eighth never finished, so this is an estimate. |
