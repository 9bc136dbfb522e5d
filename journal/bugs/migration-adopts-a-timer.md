# A migration gives a new sleep a timer that was cut off

**Fixed.**

## How it showed

A workflow slept for an hour, was rewound, and then blocked on a take. A fix put a sleep of an hour in the place of that take. After the migration, the sleep was over at once.

## Cause

New code may have other pasts, so a wait that its replay reaches keeps the timer under its key, unless that is marked as cut off. Timers were marked only by an append that stopped short of a wait.
But other code goes on to other waits from anywhere.

An append of over 8 MiB had the same gap. Its journal was stored before its marks, and might be stored only in part.

## Fix

The first append of each run marks all timers that the run has not used, in its first piece.

## Cost

One pass over the call table for each load, and one small record for each timer that a rewind cuts off.

## Tests

`MigratedStockTest.aNewSleep…` and `AppendPiecesTest`.
