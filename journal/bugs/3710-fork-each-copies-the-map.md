# `forkEach` over `entrySet()` copies the map for each entry

**Found by.** An outside review of release 0.6, on real nodes.

**How it showed.** 5,000 entries filled the heap of a sandbox, and the workflow was paused as `runaway`.

**Cause.** An entry refers to its map, and each item gets a deep copy.

**Fix.** In a copy, an entry is attached to its map only if the same walk reaches that map in another way. A `subList` still takes its whole list along.

**Tests.** `PlainJavaTest.anEntryIsCopiedWithoutAMapThatNothingElseLeadsTo`.
