# The replication engine

**Problem.** A node holds up to 64 shards, and a purchase waits for two replicated writes in sequence. So a write must
cost one round trip and one fsync, a group must cost no thread, and the whole must run in a seeded simulation.

## Which library

Three JVMs on 16 cores, 64 groups, entries of 256 bytes. The method and all runs are in
[experiments/raft](experiments/raft/README.md).

| | CPU µs an entry, saturated | p50 ms at 20,000/s | threads | runs in a simulation |
| --- | --- | --- | --- | --- |
| Apache Ratis 3.2.2 | 209–214 | 67–68 | about 500 | no |
| SOFAJRaft 1.4.1 | 27–33 | 7.7–8.2 | about 890 | no |
| MicroRaft 0.9, a virtual thread blocks in each flush | 9.5–9.7 | 1.0–1.1 | 41 | yes |
| **MicroRaft 0.9, messages wait for the fsync** | 4.3–4.8 | 1.4–1.6 | 26 | yes |

MicroRaft won, and its harness was the thinnest, which flatters it. The simulation then found that it loses writes by
itself ([journal/microraft-bugs.md](microraft-bugs.md)), so it runs only inside a guard
([old-disks.md](old-disks.md)).

## How little of it is used

The library decides terms, votes, conflicts, changes of members and the commit index. The rest fought our limits, and
each piece was shorter to replace than to bend.

| The library's way | Why not | Ours |
| --- | --- | --- |
| `flush()` blocks | It would stall every group on the loop | Replies wait for the disk instead. A leader sends while it writes, and the library's flush task is held until the write is durable |
| It applies entries | It swallows the machine's exceptions | It only moves the commit index |
| Its log is on the heap, bounded by count | One entry may be 16 MB | It holds empty parcels. At most 1 MB of applied entries stay on the heap, none when idle; older ones are read from disk |
| Snapshots, in memory | State may outgrow memory | The saved state carries its index, term and members, and so *is* the snapshot. After a copy the library is started again from it |
| Reads ride on appends | An append's answer waits for a disk | Pings, answered from memory. They also keep a leader in office while disks are slow |
| It broadcasts each commit | Twice the messages | The next append or heartbeat carries it, so followers may apply a heartbeat late |
| A timer for each group, on the clock | After a pause everyone suspects everyone | One tick of 25 ms for a loop. Time is counted in ticks, so it stops when the loop does |

One entry is in flight for each group, since the library sends no second append before the first is answered. What
arrives meanwhile shares the next. That costs a busy group up to one more round, and pipelining was not tried.

In virtual time, with 1 ms for a hop or a sync, `ReplicasTest` holds these: a write takes 3 ms; 100 commands of one
turn take 4 messages and one sync on a follower; a confirmation takes 2 ms while syncs take 2 s.

## Measured

[`Measure`](experiments/replication/Measure.java) runs three nodes of 64 groups in one JVM on RocksDB, without sockets.
Each command looks up a new key and stores itself. CPU covers all three replicas and the load.

**The machine was overloaded throughout** (a load average of 50 to 75 on 32 cores), so the latencies say more about it
than about the engine. These are the best and the worst of five runs, each with the code as it then was.

| 256 bytes | p50 ms | p99 ms | CPU µs a command | messages a command |
| --- | --- | --- | --- | --- |
| 1,000/s, best run | 0.86 | 5.7 | 994 | 5.4 |
| 1,000/s, worst run | 11 | 90 | 448 | 4.9 |
| 20,000/s, best run | 1.9 | 26 | 166 | 3.3 |
| 20,000/s, worst run | 294 | 1,565 | 39 | 0.2 |

- No run had an election without a fault, not even those in which writes waited for many seconds.
- Idle, a node took 0.019 and 0.064 of a core in two runs, and all three together held 5 to 6 MB of heap.
- Beside a fixed heap of 1 GB, the process held 350 MB more, for three nodes with 308 MB of state each.
- With one node stopped, all its 21 groups had leaders again after 625 and 1,073 ms.
- It restarted and was whole in 0.8 s, and in 6.9 s in the more starved run. With an empty folder it took 13 s under
  2,000 writes a second.

## What failed

- **Overload collapsed.** At 10,000 commands of 4 KB a second on starved cores, a tenth were acknowledged. The library
  sends an unanswered append again every 100 to 200 ms, which for a slow follower is up to 512 KB for each group. A leader
  now asks whether a large append arrived. That load was not run again, so the cause is a guess from the code.
- **Feeding followers behind the library's back** left a new leader unable to commit: the library counts its own sync
  only for entries that it has sent. Random faults missed it, because they ended by healing every node.
- **Counting time in ticks cuts both ways.** A busy leader's heartbeats slow down while its followers' patience does
  not, so one limit, on the gap between a leader's messages, is in real time.
- **One confirmation round at a time** saved a fifth of the packets and cost 170 µs at the median
  ([positions.md](positions.md)). Positions are on the path to every ack, so rounds overlap.
- We thought that one entry in flight made a full log impossible. Each election adds one too.
