# 72. A read at an old position passed its slice

## How it showed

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

Read only, by a second reviewer, who looked for segments that are skipped or read twice at the end of a slice, and found none.
