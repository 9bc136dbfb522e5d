# An ordered read of a few large tuples blocked a lane

**Found by.** An outside review, on real processes.

**How it showed.** Four clients asked for the newest of 32 orders of 900 KB each. Another team's transactions on that shard took 3 to 9 s, and leaders were deposed. With 40 such orders all was well.

**Cause.** A channel of up to 32 tuples counted as quick to sort, whatever their size. Each page parsed all of them in one task. And to find `order.placed`, it built the tree of all of `order`.

**Fix.** A channel is sorted in one task only if its tuples, beyond the first, cannot have over 256 KiB. Any other is scanned in slices, and gets an index.
`Projection` builds only the values at the paths that a pattern or an order names, which also helps every condition on a nested field.

**Elsewhere.** The other uses of `SHORT_SCAN` only decide on an index. Their scans are sliced by bytes, or `scanCost` measures the bytes first.
`SortedIndex.byAge` still reads up to 8,192 entries in a task, whatever their length, which matters only for sort values of many kilobytes. That was read, and not run.

**Test.** `OrderedFindsTest.aFindFetchesOnlyItsRows`, with 32 tuples of 100 kB.

**Cost.** The channel's record knows only the largest tuple that it ever had. So a small channel that once had a large tuple may get an index that it does not need.
