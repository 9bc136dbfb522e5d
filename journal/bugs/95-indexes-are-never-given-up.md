# 95. A channel's indexes are never given up

## How it showed

On a channel of 1,000 tuples, a workflow counts those with each of 33 numbers, and finds none. It commits if other workflows have matched on 23 other fields before.
If they have matched on 24, it aborts as `too-costly`, although it is within the [table of limits](../../docs/writing-workflows.md#how-it-can-end). Nothing is committed, and no answer is wrong.

## Cause

A channel has at most 24 indexes, and keeps them until it is empty (`Indexes`). Reads may take eight of them, and any writer all. Without an index, each count would examine the whole channel.
So it needs a counter, and one request may have only 32.

## Fix

From format 8 on, such a channel has 24 more places, whose indexes replace each other (`ExtraIndex`). A request that would be too costly, and has a field without an index, takes the channel's turn
as for [counters](56-counters-evict-each-other.md), builds its indexes there, and is weighed again. A read never gets that far, so it still creates at most eight indexes.

- The leader chooses the place, and the choice is in the log. An old index is cleared in slices, as it was built, and serves no match from the first slice on.
- A request leases the extra indexes that it relies on, since it may be judged seconds later. Without them it would scan the channel once for each claim, in one task.
- While a request has the turn, no other renews a lease. So it waits for at most one, and never replaces an index that it needs itself.

The first 24 indexes are still kept for good. Giving those up was rejected: it could take the index of a busy field away, and only a request that is too costly would bring it back.

## Test

`FullChannelTest`, `ExtraIndexesTest` and `ExtraIndexModelTest`.

## Cost

A channel can have 56 indexes in place of 32, and each change updates them all. If all 24 extra ones are in use, a request that needs another waits for 8 s, or for as long as a contender that relies on one may queue.
Meanwhile the others that rely on extra indexes wait behind it. The first workflow on a further field still scans for each of its matches, since the index is built only for its check.
Until format 8 is on, the workflow aborts as before. The simulation's programs match on too few fields to reach any of this.

## Review

A second reviewer proved it from a suspicion of the outside review.
