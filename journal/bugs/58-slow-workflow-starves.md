# 58. A workflow that needs over 300 ms starves on a busy channel

## How it shows

Beside 20 small commits a second, a `takeAll` of 40,000 tuples had not ended after a minute. A workflow that adds to a counter and computes for half a second was paused as a `runaway`.

## Cause

An exclusive turn always lapses after 300 ms (`ConflictQueue`), and the CPU time of all tries is added up.

## Open

Not fixed, and no fix has been tried.

## Test

`KnownBugsIT.aSlowWorkflowCommitsOnABusyChannel`, which is expected to fail. It runs [starved.py](../../verification/reproductions/starved.py) on real nodes, and is reported as skipped if the bug does not show.

## Suggested fix

Let the turn grow with the contender's conflicts, or let a live worker renew it. Count CPU time afresh after a rewind.
