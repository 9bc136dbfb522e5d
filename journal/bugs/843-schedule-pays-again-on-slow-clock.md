# 843. After a restore onto a slow clock, a schedule pays again

## Who found it

A model that wrote none of the code, on real nodes.

## How it showed

On a machine 45 s behind, times that the old cluster had paid ran with no pause.

## Cause

Only runs that were due before the restore were marked, by the new node's clock.

## Fix

The mark rests on no clock: see [841](841-consumer-pays-again-after-restore.md). The old rule remains only for a restore that an earlier release made, whose log must apply as it did.

## Test

`RestoredDeedsTest.soDoesTheRunOfEachTimeThatAScheduleStartsUntilItIsResumed`.

## Why the simulation missed it

Its triggers took no part in seeds that restore.

## Cost

A restored schedule makes no deed until it is resumed.
