# 70. An idle poll of the change feed never returned behind a broken link

## How it showed

The simulation found it.

Seed 9088847 at `ed741bd2`: a node's poll at a shard stayed open for as long as nothing changed. It has not shown on real nodes.

## Cause

The leader forgot its relay while the poll waited, and answered on the broken link. That needs a wait that outlasts an unused route, which was kept for 20 s. Polls for a status or a turn wait for up to 60 s.

## Fix

A route with a relay is kept for 30 minutes, which is longer than any poll.

## Test

`ShardStallsTest.anIdlePollOfTheFeedReturnsBehindABrokenLink`.

## Cost

After a link has healed unused, the first packets on it still go through the relay, until a probe is echoed. No format changes.

## Review

Read only, by a second reviewer, who found no fault.

A third reviewer ran 24 polls of 60 s in virtual time. The link broke during the wait, or the possible relays were then cut off or killed, or the leader restarted. Each poll returned, within 75 s.
