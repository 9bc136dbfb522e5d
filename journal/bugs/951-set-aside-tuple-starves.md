# 951. A busy consumer never retries a tuple that was set aside

## Who found it

A model that wrote none of the code, while it tried to break the fixes on real nodes.

## How it showed

A cancelled run's tuple waited for as long as the backlog lasted.

## Cause

It could return only while under half of the places were taken, and each look filled them all.

## Fix

It may have any free place. Retries and looks take turns.

## Test

`TriggersTest.aBusyConsumerRetriesATupleThatWasSetAside`.

## Why the simulation missed it

Its backlogs end.

## Cost

None.
