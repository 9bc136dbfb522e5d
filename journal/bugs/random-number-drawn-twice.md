# A loop with many forks drew the same random number twice

## How it showed

The author of a fix of [bug 1](01-rewind-repeats-a-call.md) found it by reading. A loop that draws a number and forks twice got its first numbers again from the 128th round on, with no rewind.

## Cause

A branch counts its forks and draws in one table, which it empties at 256 entries. The count of a draw then began again, and the [notes](01-rewind-repeats-a-call.md) gave it the key of the first one.

## Fix

A random number never takes a key that this run has used. The counts of draws also outlive the emptying, in workflows that began under format 8.

A tester of the workflows found the same for `now()`, with readings through over 256 stacks, or with 256 forks under format 7. A loop would never have seen its deadline pass.
A reading now never takes a key that this run has used either, unless a search has moved it there, and then only once.

## Test

`ShiftedDrawsTest.manyForksInALoopGetNoRandomNumberTwice` and `ChangedOrdersTest.aLineThatRunsAgainReadsTheClockAgainHoweverManyOthersCameBetween`.

## Cost

Eight bytes in a checkpoint for each noted random number or reading. A checkpoint of an earlier version does not list its readings, so each of those can still be repeated once.

## Review

It was not attacked on its own.
