# A migration to equal code was refused

## How it showed

Seed 36001808: "the new code does not make the timer whose answer is recorded (or 10 more)". It came just after another migration of the same workflow, which was a false trail.

## Cause

The old program is replayed first, to learn what a rewind has cut off. Its sandbox was lost, and the check went on as for a program that is too costly to replay: with no baseline,
so that all was held against the new code.

## Fix

The outcome is `unknown`, as when the second replay is interrupted.

## Test

`MigrationFaultsTest.aLostReplayOfTheOldCodeIsNotHeldAgainstTheNew`.

## Cost

None.
