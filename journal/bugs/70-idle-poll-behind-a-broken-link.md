# 70. An idle poll of the change feed never returns behind a broken link

## How it shows

Seed 9088847 at `ed741bd2`: a node's poll at a shard stayed open for as long as nothing changed. It has not shown on real nodes.

## Cause

The leader forgets its relay while the poll waits, and answers on the broken link (`RelayNetwork`). That needs a wait that outlasts a route. By default a poll waits for 5 s, and a route is kept for 20 s.

## Open

Not fixed, and no fix has been tried.

## Test

`KnownClusterBugsTest.anIdlePollOfTheFeedReturnsBehindABrokenLink`, which is expected to fail. Like the seed, it shortens the life of a route.

## Suggested fix

Keep a route for as long as a request that came by it is open.
