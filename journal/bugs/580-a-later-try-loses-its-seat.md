# A rewind changed the seat of a workflow that had waited for it

## How it showed

In the test kit, with the manual's advice: "To wait, sleep and reserve again." A workflow was told `CONTESTED`, got seat 2 at its next try, and named it to the bank.
Seat 1 became free, and a new price rewound the workflow. It gave up seat 2 for seat 1, and was paused as `conflict`. Without the refused try it keeps seat 2.

## Cause

The memo of a reservation's seats was keyed by how often its branch had *asked*. The new run's first try found no memo, since that belonged to the second.

## Fix

The key counts grants.

## Test

`ReservationsTest.aRewindKeepsASeatThatWasGrantedOnlyAtALaterTry`.

## Cost

Two more hashes for a reservation.
