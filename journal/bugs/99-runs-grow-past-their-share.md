# 99. Active runs grow to nine times their share

## How it showed

Sixty workflows started at once, at a home with a slow log, and each allocated a 32nd of the heap before its first wait. Their charge rose to nine times the share for active runs, which is more than the heap.
A reviewer of the budget had seen such a peak. It was shown in one JVM, and not on real nodes.

## Cause

Runs are let in while they are small. One that grows beyond twice the share gives way, but not once it has begun an append. A step that both grows and appends was therefore never stopped.

## Fix

A run also asks before each step, and gives way while the others use twice the share (`Worker.givesWay`). As before, the oldest run of a lane never does, and another may run beside it.

A first version counted the run's own charge too. A large run was then let in and sent back without end, which hung the simulation within seeds 201 to 400.

## Test

`MemoryBudgetTest.runsThatWereLetInSmallDoNotAllGrowWhileTheirAppendsWait` failed before the fix.

## Cost

While memory is that short, small runs are replayed more often too. No format or protocol changed.
