# A workflow's own tickets were its rivals

## How it showed

In the test kit, with two copies and nobody else. A cart reserved one, put it back, and reserved two. It was told `CONTESTED`.

## Cause

A find left out the workflow's own tickets, but the shard added a new ticket on top of them. So the worker asked 32 times for what the shard would never grant.

## Fix

Each row of a ticket says how many copies the workflow had taken *besides*. Its share of a tuple is the sum of its tickets, but no more than the largest of those totals.
That depends only on which tickets are live, so requests may come in any order. A request's list of the tickets that it supersedes is gone, since they now overlap.

| Option, not kept | Why |
| --- | --- |
| Ask only for the copies that no earlier ticket has | That ticket may end sooner, or have expired. |
| A grant trims the workflow's earlier tickets | A late request of a cancelled branch would trim a later ticket. |
| Store only the share, and not each total | Built first. If the first of two tickets is released and made anew, it overlaps the second, and one copy is unprotected. |

## Test

`ReservationsTest.copiesThatWerePutBackCanBeReservedAgainForLonger`, and two in `TicketsTest`.

## Cost

One more small record for each workflow and tuple. It was not timed.

## Since

The count in the request caused [bug 584](584-swapped-branches-share-a-copy.md), whose fix has replaced it.
