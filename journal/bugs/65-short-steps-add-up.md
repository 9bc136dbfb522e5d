# Bug 65: short steps added up to a `runaway`

## How it showed

The outside review found it.

A workflow whose steps each took 0.3 s was paused after 58 of them, though a step may take 15 s.

## Cause

A sandbox subtracted the CPU time of all earlier steps from the limit. And one request ran up to 1,000 steps, and their replay, under one limit.

## Fix

A sandbox answers after each step that outlasts a time slice, and the next request has the whole limit. A workflow that has used that much in all takes a checkpoint
and queues for a sandbox again, so that it cannot keep others out. A transaction is still judged as a whole.

## Test

`RunawayIT.shortStepsDoNotAddUpToARunaway`.

## Cost

An endless loop of heavy steps is no longer paused. It shares the sandboxes until it is cancelled, or is halted by the limits on its waits, calls or computing.
Two new fields between a node and its own sandbox, which are never stored.

## Review

A second reviewer's 22 s of steps without a checkpoint survived a rolling kill. `fermata show` said of it that its journal was purged, when the replay had only been too heavy. That is fixed.
Its migration was refused, since a migration's whole replay must fit one sandbox's limit. That is [a stated limit](../../docs/repairing-workflows.md), and stays.
