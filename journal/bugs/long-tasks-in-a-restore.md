# A restore from the archive did too much in one task

## How it showed

Two of the suite's 128 seeds with an archive failed with "a task read more than 380 records", and so did two of 40 that had a rush forced into them. No result was wrong.

## Cause

A piece is applied in one task, and joined the sweeps of a split, or all the purges of its span. A standby that starts over also deleted 4,096 records in one command.
Neither is new. Probably the rush first gave one simulated shard enough workflows to show them.

## Fix

A piece ends after a sweep, or after four purges. A clearing command deletes 256 records, and 16 share a round trip. The command names that number, so those in an older log keep their effect.

Ending a piece at every purge passed too. But a quiet shard purges about once a second, so a day of its log would have been 86,400 pieces.

## Test

`SimulationTest.everyPromiseHoldsWithAnArchiveAndAfterItsPromotion`, unchanged.

## Cost

Replaying a quiet shard's log takes a round trip for every four purges. It was not timed.
