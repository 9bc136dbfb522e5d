# A rewind freed the seats of a workflow that had reserved in a cancelled branch

## How it showed

The simulation found it, and `SeatingModel` was first made to excuse such parties. In the test kit a rival then took a seat from a rewound holder, which had already paid for it.
`Flow.reserve` says that a rewind keeps the copies, so the model had been right.

## Cause

The new run made the dropped reservation anew, and a new reservation released all cut-off ones on its channel.

## Fix

It releases only those of its own branch. That needs no more stock, since [a workflow's tickets overlap](581-own-tickets-are-rivals.md).

## Test

`ReservationsTest.aRewindKeepsSeatsThoughACancelledBranchReservesAgain`, and `SeatingModel` without its excuse.

## Cost

If the new run no longer has a branch, that branch's copies stay reserved until the workflow ends or their time is up.
