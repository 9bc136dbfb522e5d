# A sorted set in a cycle lost elements

Found by a model that wrote none of the code.

## How it showed

A `TreeSet` of three suppliers was ordered by a `TreeMap` of prices, and both were fields of one object. After a restore, or in a fork, the set had one supplier. A `PriorityQueue` gave the dearest bidder as the cheapest. Both workflows committed that.

## Cause

A collection in a cycle is filled before all that its keys and its comparator need is there. So `Builder` filled each a second time, in the order of the walk, and trusted the result. The set's turn came before the map's, so all prices were still equal.

An empty `subList` that an element of its own list held had the like fault. It was made before the list was filled, and threw `ConcurrentModificationException` at its next use.

## Fix

`Builder` now checks instead of counting passes. A collection is whole if it finds each key, and is taken apart into the very parts that it was given. Those that are not are filled again until none is left. If a round mends nothing, or such a view is stale, the checkpoint counts as damaged and the workflow is replayed from an earlier one. A fork halts, and says why.

Filling a tree without its comparator, from a sorted source, would have mended the set, but neither the heap nor a hash table.

## Test

`CyclesTest`. The simulation's programs hold no such cycles, and the codec's older tests had only one keyed collection in each.

## Cost

A lookup of each key replaces its second insertion. The format is the same, so older checkpoints now come back whole too.
