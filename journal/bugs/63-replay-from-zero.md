# 63. A workflow that holds a `StringJoiner` is replayed from its start

## How it shows

A workflow with 40,000 recorded matches replays them all after a failover. Its result is right, and its status has a warning.

## Cause

The deploy accepts types that a checkpoint cannot save, and a workflow that holds one gets no checkpoint.

## Open

Not fixed, and no fix has been tried.

## Test

`KnownBugsTest.aLongHistoryIsNotReplayedFromItsStartWhateverTheWorkflowHolds`, which is expected to fail.

## Suggested fix

Save the common types, and refuse the others at the deploy where the code shows them.
