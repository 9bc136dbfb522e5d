# Placement and founding

Figures are from the real lanes and replicas in virtual time
([experiments/control](experiments/control)), with a round trip of 0.5 ms and empty shards. They
show what the protocol waits for, and not how long copies take.

## Founding

**The problem.** A node must be restartable by one command whatever its disk holds. If that command
can also found a group, two wiped nodes of three form a proven majority with an empty log. Planting
just that (every process founds with its first view) failed 4 of 60 seeds of `MovingTest`: one lost
an acknowledged write, and three never came to rest. And the step that founds must be safe to repeat, because its
answer can be lost like any other.

| Option | Why not |
| --- | --- |
| A `--found` flag, or "found if the disk is empty" | The usual command founds a wiped node again. |
| A one-time message that says "found" | A retry, or a late copy, reaches a node that has been wiped since. |
| A cluster id computed from the list of nodes | Two clusters on the same ports would take each other's packets and folders. |
| **A charter that names processes** | Chosen. |

Each process draws a random number when it starts. Founding first needs *every* listed node to say
that it is blank, and writes those numbers into the first view. A process founds only if it finds
its own number there. No later start can, however the view reaches it, so the charter needs no
special channel and can be gossiped for ever like any view. If any listed node has a view already,
that is the cluster, and the blank ones join it.

Two foundings at once would write two charters. Having each node promise itself to the last one
that asked does not help: two nodes can be asked in opposite orders. So a charter goes first to the
node with the lowest id, which keeps the first that it gets, and only that one is spread.

A folder of another node is refused at once, since it holds the id. A folder of another *cluster*
looks right by itself; the node asks up to five seeds, and stops if most are in another cluster.
"Any seed" would let one wrong folder stop every healthy node that restarts beside it. With no
seeds, or none up in its first ten seconds, it is not refused, but the cluster ignores its packets.

## The view

The control group's whole state is one message, and each log entry is its next version. That is
20.6 KB at 300 nodes and 64 shards. Entries for single changes would be smaller, but then every
replica would have to plan alike, in every later version of the code. Changes are rare and share
versions: losing a zone of 100 nodes took 5.

Nodes get it in answer to a heartbeat, which the leader holds for up to 500 ms, so a new view goes
out at once and an unchanged one never does. While heartbeats go unanswered, a node asks a random
seed or peer, up to four times a second. That covers a control group that has moved away entirely,
and one that is waiting for this very node.

| Nodes (64 shards of 3, three zones) | 9 | 27 | 300 |
| --- | --- | --- | --- |
| From founding until every lead is in place | 2.8 s | 3.2 s | 1.7 s |
| Packets a second when idle: the quietest node | 288 | 98 | 8 |
| The same, the control leader's node | 390 | 343 | 2,611 |
| A zone falls silent, until all is rebuilt (20 s of it is the wait) | 27.8 s | 25.3 s | 21.5 s |

An idle node's cost follows its replicas, not the cluster. The control leader's does grow, by about
nine packets a second for each node, most of them answers to the routers' pings.

## Placement

Greedy: the zone least used by the group, then the lightest node. Rendezvous hashing needs no state,
but with 197 replicas on 300 nodes it would put several on some nodes and leave far more than 103
empty; it was not tried. Growing from 3 nodes to 9 takes at most 135 moves where 128 are unavoidable.
Leads are evened along chains of groups, because the busiest node and the idlest often share none.
When a whole zone is lost its replicas are rebuilt in the others, two to a zone, and moved back when
it returns: three replicas in two zones are safer than two.

A node that is down keeps its preferred leads, and gets them back once it has looked well for 5 s.
Reassigning them would move every lead twice for each restart.

## When a replica may be deleted

A replica goes when the view drops it, and the view drops it when the group's leader reports the
move done. Views arrive late, which leaves three ways to delete a replica that is counted on:

1. A new leader with an old view moves the group *back*. So it moves only by a view fetched after
   its election.
2. A deposed leader reports members that its successor has changed. So it confirms first.
3. A node is made a member again before it has seen that it left. So the planner picks only nodes
   that have saved the group's last change.

All three were found by reasoning. Random faults are too blunt for them: with the first two rules
taken out, 60 seeds still passed. `GroupReconcilerTest` pins those two, and `PlacementTest` the third.

With all three in, 2,000 seeds of `MovingTest.movesSurviveFaults` (kills, a wipe, partitions and
drains, with 2% loss) lost no write, kept positions in order, and came to rest.

## Wrong guesses

- *How long a node has been down can live in the leader's memory.* Rebuilding the control group
  moves its lead, and the new leader began the 20 s again: the lost zone of 9 nodes took 45 s. The
  view now says which nodes are lost.
- *Two wiped nodes of three recover once the third is back.* They wait for an operator to vouch,
  rightly, since a commit may have been on those two alone. The test expected otherwise, and now
  demands both the wait and the recovery after the vouch.

## Limits

- Programs are never deleted from their shelves, and a copy that a dead shard missed at deploy is
  not made up for later. Each lies on three shards, or on at least two.
- Load is counted in replicas, not in bytes or requests.
- A group without a majority is left alone, and so is a shard of one replica whose node is down.
