# 825. Many refused tuples make a consumer spin, and a backlog starves the last ones

## Who found it

A model that wrote none of the code, on real nodes.

## How it showed

With 1,200 orders for a reserved item, one behind them for a free item was not served in 65 s.

## Cause

The consumer remembered 1,024 refused tuples, and each look began at the channel's start. So it at once restarted those that it had forgotten. For the same reason a lasting backlog starved the last keys.

## Fix

`Backlog` works in passes: a look that runs out of places notes the tuples that are left, and only those are served until the pass ends. `SkippedTuples` remembers 10,000, and if it must forget one, the next pass waits for that one's minute. A tuple that cannot be moved to the dead letters gives up its place.

## Wrong guesses, and options that lost

A rotating cursor was the proposal. It never leaves a key whose new tuples sort after the old ones, as numbered orders do. Bookmarks fail in the same way. Neither was built.

The first passes spun while long keys, and not the limit, left no place. A model that read the fix saw that, and `ConsumerDeedsTest.aConsumerWhoseKeysFillItsStateRestsUntilARunEnds` shows it.

## Test

`ReservedShardsTest.refusedTuplesWaitForAMinuteAndHoldUpNoOther`, `TriggersTest.aTupleBehindALastingBacklogGetsItsTurn` and `tuplesThatCannotBecomeDeadLettersGiveUpTheirPlaces`.

## Why the simulation missed it

It has a few dozen tuples, and its backlog ends. [A story](../stories.md) now catches both halves, planted as `refused-tuples-are-forgotten` and `backlog-starves-its-end`.

## Cost

A backlog is read twice, and a pass takes up to 800 KB. With over 10,000 refused tuples, a new one waits for up to a minute.
