# 45. Reading statuses ends a node, if inputs are large

## How it showed

The outside review found it.

2,500 workflows with an input of 500 KB sleep on a heap of 1 GB. One client asks for their statuses, and the leader exits after about 2,000. Timers that fall due together do the same.

## Cause

`WorkflowState` reads all large fields at every load, and `WorkflowTable` bounds its cache only by count and by saves.

## Fix

The cache of a home is bounded in bytes: the replicas of a node share a sixteenth of its heap. Changed workflows are written early to make room. And a home wakes workflows with over 32 KiB of history only while their share of the `MemoryBudget` lasts. The others wait in the store, in order.

A status still reads the workflow's input from the store.

## Test

`MemoryBudgetTest.workflowsWithLargeInputsDoNotStayCached` and `largeWorkflowsThatAreDueTogetherRunAFewAtATime`.

## Cost

Large workflows are read from the store more often. When many wake together, they are let in every 100 ms, at most 4 MiB and one workflow at a time. No format or protocol changed.

## Review

A second reviewer ran the simulation, with its faults, 178 times with a budget for a heap of 4 KiB to 512 KiB. No run failed, and no account fell below zero. Charges left over at the end were not checked.
The shares of cached and of woken workflows were never spent, so these runs say little about this fix.

A third reviewer put 1,500 sleeping workflows with inputs of 900 KB on real nodes with heaps of 1 GB. Then 500 clients at once sent wrong repeats, inspections, exports, long polls, pauses, resumes and cancels. Some got 429, and no node exited.
