# A rewind that swaps two branches leaves one of their copies unreserved

**Open.** A rival can get a copy that should have stayed reserved. Nothing is oversold, and no data is lost.

## How it showed

In a reading of [the fix of 581](581-own-tickets-are-rivals.md), and then in the test kit. Two branches each reserved one of the two copies of a tuple.
After a rewind the second branch reserved first, and a rival was granted a copy before the other branch came to its `reserve`.

## Cause

A request says how many copies the workflow had taken *besides*, and so that number is part of the call's key. The second branch now says 0 where it said 1. That makes a new ticket, and releases its old one.
The first branch's old ticket also says 0, so the two overlap, and the workflow's share falls to one.

By reading, the same happens in one branch if a rewind changes how many copies it takes before it reserves. Its time then begins anew, and a rival may get in between the release and the grant.

## Fix

None yet. These were weighed on paper:

| Option | Why it is not enough |
| --- | --- |
| Leave the number out of the key | A kept ticket's number is too low if the new run has taken more. A copy is then unprotected to the end. |
| Keep the old ticket beside an equal new one, or keep the highest total | If the new run takes fewer copies plainly, it needs spare stock for the overlap, and may be told `CONTESTED`. |
| Keep the old ticket if its number is high enough | It looks best. But a replay must come to the same key, so the choice has to be journalled. |

## Test

`SwappedReservationsTest`. With the branches in their old order the copies are kept.
