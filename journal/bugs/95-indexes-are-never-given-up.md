# 95. A channel's indexes are never given up

Open.

## How it showed

On a channel of 1,000 tuples, a workflow counts those with each of 33 numbers, and finds none. It commits if other workflows have matched on 23 other fields before.
If they have matched on 24, it aborts as `too-costly`, although it is within the [table of limits](../../docs/writing-workflows.md#how-it-can-end). Nothing is committed, and no answer is wrong.

## Cause

A channel has at most 24 indexes, and keeps them until it is empty (`Indexes`). Reads may take eight of them, and any writer all. Without an index, each count would examine the whole channel.
So it needs a counter, and one request may have only 32.

## Fix

None was built. A higher limit only moves the bug, and makes every change of the channel dearer. A real fix gives up an old index for a new one. That changes how the log is applied, since an index's entries are stored
under its place in the list, so it needs a new format. The entries must be deleted in slices, and requests must take turns, or they evict each other's indexes as in [bug 56](56-counters-evict-each-other.md).

Until then, match a large channel on a fixed, small set of fields, and not on the keys of a map. A channel that has been emptied begins again without indexes.

## Test

`KnownIndexBugsTest.smallCountsCommitWhateverOthersHaveMatchedOn`, which is expected to fail. The same with 23 fields passes.

## Cost

None.

## Review

A second reviewer proved it from a suspicion of the outside review.
