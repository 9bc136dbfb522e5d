# Healthy workflows starved while a shard was down

## How it showed

A reviewer of [the memory budget](memory-beyond-the-budget.md) had 400 workflows wait for a dead shard, more than their home had room to track. Two workflows that needed only the healthy shard had not ended 900 s later.

## Cause

The home takes turns among the workflows that it leaves out, and a worker has a queue of its own. The two could keep step, so that a workflow's turn at its worker always came while it was left out. Its load was refused, and it went to the back.

## Fix

A small workflow that may be left out can be loaded without an assignment. A second worker is always safe, since only one can append.
If its commit then finds no room, the home tells the worker to drop it. A first try lacked that, and the worker loaded it again without end.

## Test

`MemoryBudgetTest.aWorkflowThatWasLeftOutStillGetsItsTurnAtItsWorker`. The reviewer's 13 mixes of 300 to 3,000 stuck workflows pass too.

## Cost

One more message for each commit that is put off while its home is over its budget. No format changes.

## Review

A second reviewer ran eleven mixes of 150 to 2,000 workflows with watches, timers, calls and commits, and brought the dead shard back without a new leader at their home, which would hide a lost wake.
All then ended, no once call was sent twice, and no charge was left. The mixes showed two other bugs, both also without this fix: [a spin](watch-fires-without-end.md), and [bug 84](84-stuck-commits-crowd-out-healthy-ones.md).
