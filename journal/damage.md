# Finding damage early, and keeping it small

**Each replica's state is a RocksDB of its own. A scrubber verifies every file. A replica whose state is damaged keeps its log, its
standing and its vote, copies the state of any peer, and applies its own log from there.**

## The problem

An outside review flipped a few bits in one blob file. Nothing showed it: the check at a start covered tables only, and only up to
1 GB. Later another node's disk was replaced, and the damaged node was the source of the copy. The read failed, the node exited, and
at its next start it set aside the one database that held all of its shards. Two replicas of three were now blank, and six shards of
twelve stopped.

So there were three faults: damage stayed hidden, it spread from one value to a whole node, and its repair threw away a sound log.

## Where damage ends

Only the last was built. The others lost on what RocksDB's Java API allows.

| Option | Why not |
| --- | --- |
| One database; delete the shard's range | Enough for a blob. But a compaction reads a table's blocks even under a range deletion, fails, and makes the whole database read-only. Tables at level 0 hold all shards, and cannot be dropped by range. |
| One database; copy the sound shards into a new one | Needs as much free disk as the node holds, and as long as the node is large. |
| A column family for each shard | A failed compaction still stops them all, and they share the manifest. |
| **A database for each generation of each group** | Chosen. Any file concerns one replica, and dropping a state frees its room at once. |

The price is in flushes: one for each group, where there was one for the node. So a group that has logged under 2 MB now flushes every
30 s, and not every 5. Each database also holds a few descriptors and, by its settings, about 0.6 MB of memory when idle. A node with
hundreds of replicas has not been measured.

## What a damaged replica does

| Option | Why not |
| --- | --- |
| Erase it, and refill it like a wiped disk | The least code. But it forgets entries that it acknowledged, and so needs every other member to be admitted again. Damage while one node is down would stop the shard, and damage on two replicas would destroy what could have been repaired. |
| **Keep the log; replace only the state** | Chosen. Raft's safety rests on the log alone, so none of the guard's rules changes. |

- Damage that only the scrubber has seen stops nothing. The replica hands over its lead and goes on with the old state until the copy is
  durable. It may be in a value that is no longer used, and it may be on every replica.
- A read that fails throws `DamagedStoreException`. The machine is half way through something, so whoever catches it ends the lead at
  once, and nothing that the machine wrote since its last save is kept. The replica goes on as a witness, which votes and acknowledges but
  never stands. Returning "missing" instead is a [planted bug](planted-bugs.md), which the simulation catches.
- The copy may come from a follower. Otherwise a witness with the only log that holds a commit would block every election.
- Its replies say that it is repairing, or the preferred leader's rule would offer it the lead twice a second, and each offer holds up the log.

A state that cannot be opened has lost the members that go with it. That one group is treated as on a lost disk.

## The scrubber

It reads files, and not keys. Reading all values would be one random read each, and would miss the manifest. RocksDB's own check covers
no blob files and cannot be paced, so tables are compared with the checksum that the manifest records, and blob files and the manifest
are checked by their formats. `DamageTest` flips every single bit of each kind of file, and all are found. It reads past the page cache,
at 8 MiB a second by default, which is about 700 GB a day. A large log is scrubbed [less often than the states](light-load.md#the-steps).

## Evidence

The review's script, at `8c4afd9`, on two cores of a busy machine: the damage was found within the first pass, and repaired 4.3 s later.
The longest gap in commits was 0.3 s, and all 400 values read back. No node exited.

The simulation rots values and log records under running nodes (`STATE_ROT`, `LOG_ROT`). With half of all faults made these, 300 seeds passed.

## An old entry in place of a lost one

The log's files are append-only, so a damaged frame does not always leave a hole. If it had replaced an entry, the next start finds the
entry from before, which was never committed. After any gap in the files, a replica therefore takes only the entries that lead up to
one of its last term, and trims those that its state no longer needs. Recording every change of term in the head, as Kafka does, would
keep more of the log, but makes every write larger.

## A wrong guess

To let a repair try another source sooner, a replica that knew of no leader gave up on a silent copy after 0.8 s, and not 10. But a
newcomer *usually* knows of none: MicroRaft forgets a leader that is not in its old list of members. And each abandoned chunk still used
up the sender's budget, so the next came later yet. One seed in 600 never finished its copy. Both are fixed.
