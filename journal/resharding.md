# Raising the number of shards under load

## The problem

A key's shard was its hash modulo a number that was fixed at founding. A cluster that began with 8 shards could never use
more than 8 threads for its leaders, however many machines it was given.

A shard holds much more than tuples: workflows, their timers, reply tokens and queued calls, finished outcomes, holds, and the recent
changes that snapshots are read from. All of it must follow its key, and no key may be unavailable for over a second.

## The map

| Option | Verdict |
| --- | --- |
| A table of slots | Rejected. It can split any one shard, but our skew comes from single hot keys, which no split divides. The table must also reach every node, client and backup. |
| **Linear hashing** | Chosen. The map is two numbers, and a cluster that was never resharded has the map that it always had. Between two doublings, some shards are twice as large as others. |

## Moving the data

| Option | Verdict |
| --- | --- |
| Each replica clones its own store at one log entry, as TiKV does | Rejected on paper. It copies nothing, but followers here do not apply the log, a replica that misses the entry needs a second mechanism, and the new shard starts on the old nodes, so the bytes are copied afterwards anyway. |
| Move each workflow and channel as an object | Rejected on paper: the split would have to know every table, and be changed with each new one. |
| A backup's image, and then the log's tail | The first plan. The tail grows for as long as the copy takes, and the new shard would have to run commands for keys that it does not own. |
| **Copy the whole store as bytes, and send changed keys again (pre-copy)** | Chosen. Memory follows the keys that changed since they were sent. It copies twice what is needed. Only the sweep afterwards knows what a key means, and a mistake there leaks bytes but moves none. |

## The hand-over

Carrying holds and attempts across would have meant splitting them. Instead the shard first lets them end: it holds back its own new
attempts, and when those are settled, other homes' prepares. That order matters, since its own attempts may need holds on itself. If this takes over
600 ms, as when another shard is down, it serves again and tries 3 s later. Then it stops, sends its last writes, and logs the split.

To everything else a split is a failover of both halves, which every component already survives. That is why timers, watches, calls in
flight and long polls needed no code of their own.

- A request that follows an old map is refused with the new number of shards, so routers need not wait for the control group.
- Each half keeps its recent changes, so a paged read goes on across a split: its cursor lists the parts of the shard that it was in.
- All new groups are added in one change of the view.

## Beginning a new shard

At first the view named one process for each initial member, and only that process could begin a replica. A node that restarted before it
saw that view had an empty disk, which cannot be told from a lost one. So two harmless restarts counted as two lost disks, and
with one machine gone for good the shard never elected a leader. That stopped the resharding in 11 of 200,000 seeds.

| Option | Verdict |
| --- | --- |
| Let a majority of blank replicas elect a leader while the view calls the shard new | Unsafe. A shard serves before every view says so, and a forgotten vote can give one term two leaders. |
| Abandon the group, and begin it again under a new generation | Rejected on paper. The old generation may still run, so every message, log, state and router's hint needs the generation. |
| **Two phases: all members create blank replicas, and only then do any run** | Chosen. Nothing has happened in the first phase, so there is nothing to fence or undo. |

1. The view names the processes. Each writes a blank, proven log head with its mark, and reports that. No replica runs.
2. If one of those processes ends, the control leader chooses again, keeps the nodes that are up, and forgets all reports.
3. The view that has the last report makes the members final. From then on it is an ordinary group, in which every voter began proven.

A blank replica stores the version of the view that chose it. Without that, a machine from an earlier choice could return under the id of
a member, and vote with an empty log that it believes to be current (`CreationTest`). A named process is older than the group, so it cannot overwrite
anything that the group has stored. The price is one more change of the view for a whole resharding, and that resharding needs format 6.

## Checks, and what they found

- The simulation reshards in a sixth of its seeds, in the middle of the storm. Its first run found that replicas which applied the log late kept channels
  that others had swept, since the split did not save first. It also showed that a node with an old view called a packet for a new shard malformed.
- [A small model](experiments/model/split.py) searches all histories of one key with three leaders and two writes. It finds each of four planted
  mistakes, and no violation without them. It was written *after* the code, not before.
- `chaos` has the strike `reshard`, and `bench reshard` does it under load with 50,000 purchases parked.
- [A later review](bugs.md#a-review-of-the-protocols) found four ways in which a split stalled, and one in which it broke an upgrade.
  In `SplitTest`, with a node killed at a random moment, the longest wait in 90 seeds is now 287 ms of virtual time. It was 1,705 ms in 60.

## With deaths, on real processes

`bench reshard --variant deaths --scale 0.1 --rate 200`, with three nodes on one shared machine of 32 cores, and 5,000 purchases parked.

| Shards | The machine's load average | Deaths | Answer-to-ack p99 meanwhile | Longest |
| --- | --- | --- | --- | --- |
| 2 to 16 | 6 to 26 | 3 | 241 ms | 475 ms |
| 4 to 32 | up to 79 | 9 | 930 ms | 2,038 ms |
| 2 to 16 | up to 168 | unknown | Stopped unfinished after 200 s | unknown |

The two that finished kept every promise and refused nothing. The second misses the target of 1 s. The third left no logs, so it is not
shown that the machine's load was its cause. The full size has not been run since the review.

## What is left

- The number of shards cannot be lowered, also not by a restore. A resharding cannot be called off. [Backups go on](bugs/split-blocks-backups.md) during one.
- A split waits while a replica of the new shard is down, until that is replaced or [its node is lost](bugs/resharding-waits-for-a-dead-node.md).
- The pause takes several round trips. Where they add up to 600 ms, the split is put off again and again. This was read, not tried.
- Shards are split one at a time, and a shard without a majority holds up the splits of those that commit with it.
