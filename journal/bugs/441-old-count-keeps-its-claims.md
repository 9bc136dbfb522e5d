# 441. A count that an earlier release made can still include malformed tuples

## How it showed

A tester parked workflows on c80dc072 after a `count`, on three real nodes, and upgraded. A good tuple was then swapped for a malformed one, and a workflow committed with 5 where 4 was right.
Another had counted 3,000 good tuples and a malformed one as 3,001, and committed that. Counts were rewound, and a committed one was right, where the total had changed.
Of 3,399 counts that were made after the upgrade, during such swaps, splits and pauses, none was wrong.

## Cause

The old journal has no [hash](../counts.md), so the count claims what it did then. This is what is left of [164](164-count-misses-a-swap.md).

## Fix

None. A migration rewinds a workflow to its first count, which then claims a hash.

A replay could give a count without a hash a false claim, and so rewind it. That would miss every count that lies before a checkpoint, which is not replayed.

## Test

`KnownCountBugsTest`, which is expected to fail.

## Cost

It ends with the last workflow that counted before the upgrade.
