# One replica is the operator's choice

*Parts of this were later undone: see [proving disks](proving-disks.md).*

## The problem

If a shard's only replica reboots on an old copy of its disk, it serves without the later commits (known issue 5). On a single node [nothing can tell](limits/README.md#an-old-disk-of-an-only-replica-5).
With several nodes a witness could: another node makes the shard's commit index durable before each ack, and is asked after a reboot.

## What a witness would cost

The witness must have synced an index before the ack, or the last commits are again known to the lost disk alone. That is a follower's work without the entries' bytes.
So its time and its packets are a follower's, and it was not built to measure them. [WitnessCost.java](experiments/WitnessCost.java) runs 1,000 transactions one after another,
in virtual time, on three nodes with syncs of 2 ms and round trips of 0.5 ms.

| | One replica | With one witness | With two, of which either will do | Three replicas |
| --- | --- | --- | --- | --- |
| A commit takes | 4.0 ms | as with three replicas | as with three replicas | 5.7 ms |
| Packets of the shard's log, for each commit | 0 | half of 12 | up to 12 | 12 |
| Their bytes, for an empty tuple and one of 2 KB | 0 | headers | headers | 2.2 KB and 27 KB |
| Nodes that sync | 1 | 2 | 3 | 3 |
| The shard stops without | its node | either of two nodes | its node | any two of three |
| After an old disk, the commit is | lost unnoticed | lost, and the shard stops | lost, and the shard stops | there |

The first and the last column are measured. The others follow from them.

A witness saves bytes and disk space. It costs the same wait and the same syncs as replicas, makes the shard stop more often or needs as many nodes, and still loses the commit.
It would also be a second replication protocol, with its own placement, moves and old disks. So there is none.

## Instead

Several nodes get one replica only if the operator says so. These paths were checked:

| Path | Before | Now |
| --- | --- | --- |
| `init`, `POST /v1/admin/founding` | 3 by default, and refused on fewer nodes | The same |
| `up --nodes 2` | 1, unasked | Refused without `--replicas 1` |
| `restore` of a single node's backup onto several | 1, unasked | 3, unless `--replicas 1` is given |
| The Helm chart's notes, with two nodes | Suggested `--replicas 1` | Suggest it only for one node |
| `drain` | Refused if fewer nodes than replicas would be left | The same |
| Lost nodes | A group of three may drop one voter, never two | The same |

`OneReplicaIT` and `PlacementTest` hold these. `up --nodes 1` asks for one copy by asking for one node. Nodes that join such a cluster later do not raise its replicas: back it up and restore it.
