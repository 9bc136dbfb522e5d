# 1105. A copy that could be of no use was finished

## How it showed

Seed 5 of the simulation failed `NOTHING_LEFT` once it had new faults. Three replicas each spent a minute on a copy, and then began another.

## Cause

The leader trims a log that outgrows its state, even during a copy. The receiver did not notice until the end.

## Fix

A copy is abandoned as soon as the leader says that its log starts above it.

## Test

`SoundMajorityTest.aCopyThatTheLogNoLongerContinuesIsNotFinished`.

## Cost

None known.
