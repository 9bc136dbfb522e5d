# 72. A read at an old position passes its slice

## How it shows

Seed 9121853 at `ed741bd2`: one task did more work than the simulation's bound allows.

## Cause

`DeltaArchive.segmentsOf` reads all 256 summaries of a block, whatever is left of the slice.

## Open

Not fixed, and no fix has been tried.

## Test

`KnownBugsTest.aReadAtAnOldPositionStaysWithinItsSlice`, which is expected to fail.

## Suggested fix

Stop at the end of the slice, and leave the rest of the block for the next.
