# 74. A page of the change feed could pass its `limit`

## How it showed

The project's own audit found it.

A page went on beyond the commit that reached its limit, if the next commit had the very next position. When the audit found this, the documents were changed and the code was not (e90ceee3).

## Cause

A page's `next` must lie between two commits. Two voters of the counter could hand out neighbouring positions, and between those there is none.

## Fix

Each voter's place within a tick is now even, so there is a position between any two commits. The places were chosen so that old and new nodes never hand out the same position.
Commits that an earlier version made keep their positions.

## Test

`ShardStallsTest.aPageOfTheFeedEndsWithTheCommitThatReachesItsLimit`.

## Cost

None. Positions keep their form.

## Review

A second reviewer read the change, and ran `PositionsTest`. A group has at most five replicas, so no new place is one that an earlier version gives to another voter.
Another read 1,560 commits at a limit of 1, which were made while one of three nodes was killed and restarted. Each page had one commit.
No cluster of both versions was run.
