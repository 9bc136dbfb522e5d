# Placing leads and replicas by load

**Decision.** The unit of capacity is a lane, not a node. Each shard has a measured weight, which is kept in the view, and
the control group evens out weights over lanes first and over nodes second.

## The problem

Placement counted shards for each node. A shard runs on lane `group mod lanes` of every node that has it, and founding dealt
shards to sets of three nodes in turn. Where the two cycles share a factor, a node gets shards of only a few lanes. This was
found by reading, and confirmed by counting the shards that each lane leads after founding, with three zones:

| Nodes × lanes, shards | Lanes that lead anything, before | Most shards on one lane, before | After | Most, after |
| --- | --- | --- | --- | --- |
| 3 × 4, 12 | 12 of 12 | 1 | 12 | 1 |
| 6 × 4, 24 | 10 of 24 | 4 | 24 | 1 |
| 12 × 4, 48 | 20 of 48 | 4 | 48 | 1 |
| 12 × 4, 64 | 23 of 48 | 5 | 47 | 2 |
| 27 × 4, 64 | 54 of 108 | 2 | 64 | 1 |
| 300 × 2, 512 | 408 of 600 | 2 | 512 | 1 |

Three nodes, on which all benchmarks ran, is the one size that hides it. It may explain part of the poor scaling in
[scaling-out.md](scaling-out.md). And with counts alone, the shards of the two hottest items could share a lane for good.

## Options

| Option | For | Against |
| --- | --- | --- |
| Move a replica between the lanes of its node | Any shard can have any lane. | Packets are steered by group number, before they are parsed. A replica would have to close and reopen, and every node would need every other's table. Not built. |
| **Keep the lane fixed, and choose the node** | A lead moves in milliseconds, and each shard has three lanes to choose from. | Four hot shards of one lane number on the same three nodes need a replica to move first. |
| Balance on raw rates | Finer. | Every report changes the answer, so leads would never rest. Not built. |
| **Whole weights, in the view** | The balancer stays a pure function of the view. A new control leader has no rates, and moves nothing. | A shard with 1.7 times the usual load counts as 1. |

The load is the number of requests that a shard's leader serves, which the router already sees. CPU time by shard would be
truer, but a lane's turn mixes the work of all its shards.

## How it stays calm

Rates are averaged over about 10 s, and weights are looked at every 10 s. A weight changes only if the shard's share is off by
three quarters of a unit and by a quarter of itself. The unit is the median shard's rate, and at least 500 requests a second, so
a quiet cluster moves nothing. Each move of a lead lowers a sum of squares, so balancing ends. `PlacementTest` has the table
above, every pair of hot shards, a burst and an idle night.
