# One `readFirst` by a long enum ended one node after another

**Found by.** An outside review, on real processes.

**How it showed.** A workflow sorted 700 MB of tuples by an enum with 1,200 constants. The shard's leader ran out of heap and exited, and so did the next one that the workflow asked.

**Cause.** The order holds the names of all constants, and an order of over 16 KiB got no index. `SortedPlaces.stepFor` said so with null, which also meant that no index was needed. The find then sorted the whole channel in one task.

**Fix.** A workflow's order gets an index up to 256 KiB. `Indexer` no longer reads anything into that null: it asks whether the pattern can be listed now, and otherwise refuses the request as too costly.
`SortedTuples.visit` checks as an invariant that it sorts only a small channel. A client's read keeps the bound of 16 KiB, since it can scan in slices.

**Not chosen.** A find that scans in slices, as a read does. It would scan the whole channel for each page of 256 rows, and each repeat of the request would start another scan. Repeats join one build of an index.

**Test.** `OrderedFindsTest` counts the store's work for such a find, and has an order beyond the limit. No earlier test had an order that was too large for an index.

**Cost.** An index's fields are part of its channel's record, so such a channel writes them again at each save.
