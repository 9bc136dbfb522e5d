# A cancelled branch took over another's reservation, and freed it

## How it showed

Once `SeatingModel` was [strict again](582-a-dropped-branch-frees-the-seats.md), seeds 91, 155, 331, 475 and 508 failed: a rewound party lost the seat that it had named. That fix had been tried on only 64 seeds.

## Cause

After a rewind, a call with an earlier one's request is that call, whichever branch makes it. In each seed, a branch that was about to be cancelled asked for the same seat and time as the root had. It got the root's ticket, and its end released that.

## Fix

A ticket's request names its branch, as its memo and its group already did.

## Test

`ReservationsTest.aCancelledBranchDoesNotTakeOverAnEqualReservationOfAnother`.

## Cost

If the new run reserves in another branch, it gets a new ticket, and the old one stays until the workflow ends or its time is up.
