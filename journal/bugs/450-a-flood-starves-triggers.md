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

Triggers are a `Party` of their own, and so a tenant of each lane. The controller has its own door, and its starts carry the party to their homes.

That alone gave 11 runs of 25, for 4. Classes are served in strict order across tenants, so the clients' starts still used up each time slice before any read. With a trigger's reads in the class of starts there were 23, but 16 after an unrelated change. Its runs and transactions now also resume in its own share (20), and its reads count as accepted work: 22, about 1.5 s late, but up to 9 s at the flood's onset.

That fell to 16 again, so I stopped guessing and timed each step. The reads' scans at the shards still waited behind the starts, and were refused after a second. A `Read` now names its party too. None was refused after that, and a round takes about half a second.

## Test

`OverloadTest.soItDoesDuringAFlood` failed before the fix. `belowCapacityAScheduleKeepsItsTimes` is its control.
A first draft made the nodes four times slower and assumed a quarter of the capacity, to save time. Its control failed too, with 8 runs of 25: capacity falls faster than that, so both now use the measured one.
