# A loop with many forks drew the same random number twice

## How it showed

It was found by reading. A loop that draws a number and forks twice got its first numbers again from the 128th round on, with no rewind.

## Cause

A branch counts its forks and draws in one table, which it empties at 256 entries. The count of a draw then began again, and the [notes](01-rewind-repeats-a-call.md) gave it the key of the first one.

## Fix

A random number never takes a key that this run has used. The counts of draws also outlive the emptying, in workflows that began under format 8.

## Test

`ShiftedDrawsTest.manyForksInALoopGetNoRandomNumberTwice`.

## Cost

Eight bytes in a checkpoint for each noted random number.

## Review

It was not attacked on its own.
