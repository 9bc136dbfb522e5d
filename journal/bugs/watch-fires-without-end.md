# A home spun while a shard was down

## How it showed

A reviewer of the memory budget found it.

A watch woke 600 workflows, whose commits needed a dead shard. On a heap of 4 MiB, their lane then ran a million tasks in a third of a simulated second, and did not stop.

## Cause

A commit that finds no room is put off. With no room even for its id, its workflow is left out, and its watch is sent again so that the wake is not lost.
That watch fires at once. So the workflow ran again, and its commit was put off again, with no pause.

## Fix

Such a workflow keeps its assignment, and its worker drops it. It is then like any other that is stuck: it is reminded with a backoff, and gives way to those that are left out.

## Test

`MemoryBudgetTest.commitsThatWatchesLedToAndThatFindNoRoomDoNotKeepTheLaneBusy`, which failed before.

## Cost

Once the shard is back, such a workflow waits for its reminder, for up to 40 s. No format changes.

## Review

The reviewer who found it wrote the fix, and ran seven mixes of up to 2,000 workflows to their end with it. Nobody else has attacked it.
