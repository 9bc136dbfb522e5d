# A rewind that swaps two branches left one of their copies unreserved

A rival could get a copy that should have stayed reserved. Nothing was oversold.

## How it showed

In a reading of [the fix of 581](581-own-tickets-are-rivals.md), and then in the test kit. Two branches each reserved one of the two copies of a tuple.
After a rewind the second branch reserved first, and a rival was granted a copy before the other branch came to its `reserve`.

## Cause

A request says how many copies the workflow had taken *besides*, and so that number is part of the call's key. The second branch now says 0 where it said 1. That makes a new ticket, and releases its old one.
The first branch's old ticket also says 0, so the two overlap, and the workflow's share falls to one.

By reading, the same happens in one branch if a rewind changes how many copies it takes before it reserves. Its time then begins anew, and a rival may get in between the release and the grant.

Bugs 540, 581, 582 and this one share two roots. One request said both *which* reservation it was and *how it relates* to the workflow's others, so a change of the second changed the first.
And a new reservation released cut-off ones, on a guess that the run would not come to them.

## Fix

1. **A ticket says nothing of other takes,** so a rewound run gets the same ticket, with the same deadline, whatever else it does. Tickets of one workflow overlap at the shard.
2. **A run that holds several for a tuple asks that they add up,** before its program hears of the last. That is a plain question, keyed by the total and by the tickets that the run holds. It owns nothing, and so has no release.
   A share is one number, which requests only raise, and which falls only to the sum of the live tickets. So a recorded yes stays true, and requests may come in any order.
3. **A rewind releases no ticket.** No release is left that could overtake a prepare.

| Option, not kept | Why |
| --- | --- |
| Send the count, but leave it out of the key | A kept ticket asks nothing. If it had overlapped another, and the new run holds both, a copy is unprotected to the end. |
| A share is the plain sum, and only the grant allows for overlap | The sums can pass the stock. A rival that is rewound is then refused its own copy. And a cart that renews its seat a hundred times keeps a hundred. |
| Key the question by its total alone | A yes for tickets 1 and 2 would be reused for 3 and 2, after the release of 1 had lowered the share. |
| Number a workflow's copies, and let a ticket name some | One round trip, but sets of ranges at the shard, and a choice that must be journalled. |
| Release cut-off tickets once the new one is granted | It still frees those that the branch will come to later. |

## Also found

By reading: a reservation counted on what a sibling had put. If that sibling was then cancelled, the workflow needed a committed copy that no ticket kept.
It now leaves out such puts as far as its claim does (`OwnChannels.stagedForGood`).

By the random test: refusals that earlier runs had been given counted towards the limit of 32. A reservation that had once lost 32 races was `CONTESTED` in every later run, with all copies free.
Only requests that are really sent count now. Giving up is journalled as a read, so a replay need not count.

## Test

`SwappedReservationsTest`, `ReservationsTest.aRewoundRunThatFirstTakesMore…`, and `RandomReservationsTest`, which judges only by what the program was told. On the old code 29 of its 60 seeds fail.
The simulation's `TicketWatch` had repeated the shard's formula, and so was blind. It now judges in the same way, and the old code fails at seed 2.

## Cost

A second reservation of one tuple takes two round trips. The first costs what it did.
Copies that a rewound run no longer wants stay reserved until their time is up or the workflow ends. That was so already if it had changed the key or lost the branch.
