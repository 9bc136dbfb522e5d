# 72. A read at an old position passed its slice

## How it showed

The simulation found it.

Seed 9121853 at `ed741bd2`: one task did more work than the simulation's bound allows.

## Cause

A search of the archive read all 256 summaries of a block, whatever was left of its slice.

## Fix

It stops at the end of the slice, and the next slice goes on from there. That holds for the change feed and for read-only workflows.

## Test

`KnownBugsTest.aReadAtAnOldPositionStaysWithinItsSlice`.

## Cost

A long search takes more slices. No format changes.

## Review

A second reviewer searched six archives of 900 commits, some applied out of order, with slices of 1 to 256 records.
The feed's scan and a read at an old position both saw every change once. It held.
