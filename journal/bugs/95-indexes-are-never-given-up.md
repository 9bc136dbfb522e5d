# 95. A channel's indexes are never given up

## How it showed

The outside review suspected it, and a second reviewer showed it.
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
- A request never replaces an index that it needs itself. If all others are leased, it is refused as before.

The first 24 indexes are still kept for good. Giving those up was rejected: it could take the index of a busy field away, and only a request that is too costly would bring it back.

## Test

`FullChannelTest`, `ExtraIndexesTest` and `ExtraIndexModelTest`.

## Cost

A channel can have 56 indexes in place of 32, and each change updates them all. The first workflow on a further field still scans for each of its matches, since the index is built only for its check.
Until format 8 is on, the workflow aborts as before. The simulation's programs match on too few fields to reach any of this.

## Review

A second reviewer proved it from a suspicion of the outside review.

A tester of the fix found that it hung. A request waited for a lease to end while it had the turn, so the lease's holder could not prepare, and both began again. Eight workflows had not ended after 130 s,
and a single count took 52 s behind them. That was worse than the bug, so the waiting was undone (`ExtraIndexesTest.noRequestWaitsForALease`).

## First closed as a limit

A channel must have some most indexes, since each change updates them all, and waiting for a place hung. So 48 is now a row in the table of limits, and the abort names it.
The workflow commits when it is started again after a lease has ended (`FullChannelTest`). The behaviour is as before.

## The last fix

An abort for what others do is still harm. The waiting had hung only because it was done at the shard, with the channel's turn. Now the shard answers that the check is held up, and the worker asks again after its backoff, with no turn and no hold.

That alone would starve while others keep renewing their leases. So the field is promised the place whose lease ends first, and that lease is not renewed. The index's own users then get another place in the same way.

`FullChannelTest.beyondTheLimitOfIndexesTheyWaitUntilOneIsFree` and `ExtraIndexesTest.moreRequestsThanThereArePlacesAllEndThoughOthersKeepAsking` show it.
While over 48 fields are in steady use, indexes are rebuilt in turn. A workflow that needs many new places gets them one at a time, and can lose one again meanwhile. Neither was timed.
