# 450. A flood of starts starves triggers

## How it showed

In virtual time, three nodes were offered 700 orders a second for 42 s, about three times what they could take. A schedule was due each second, a consumer had 900 tuples, and a workflow kept starting its successor.

| In those 42 s, with one seed | Runs of the schedule | Consumed | Successors |
| --- | --- | --- | --- |
| c80dc072 | 0 | 0 | 55 |
| With [the door](../admission.md) | 4 | 9 | 60 |

So it is older than the door. Both triggers went on once the flood had ended, the consumer at 50 tuples a second. A flood of over a minute makes a schedule miss times.

## Cause

By reading: the triggers' controller is an ordinary client. Each run needs a read, a transaction and a start, one after the other. Reads are refused before any start is, and the other two wait at the door among the flood.

## Fix

None yet. The controller's requests should belong to a tenant of their own, as children do. That needs a mark on them which reaches the homes and the space.

## Test

`OverloadTest.soItDoesDuringAFlood` is expected to fail. `belowCapacityAScheduleKeepsItsTimes` is its control.
A first draft made the nodes four times slower and assumed a quarter of the capacity, to save time. Its control failed too, with 8 runs of 25: capacity falls faster than that, so both now use the measured one.
