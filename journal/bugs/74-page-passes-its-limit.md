# 74. A page of the change feed can pass its `limit`

## How it shows

A page goes on beyond the commit that reaches its limit, if the next commit has the very next position. No change is lost or repeated. When the audit found this, the documents were changed and the code was not (e90ceee3).

## Cause

A page's `next` must lie between two commits, and between those two there is no position (`ChangeMerge.mayEndHere`).

## Open

Not fixed, and no fix has been tried.

## Test

`KnownClusterBugsTest.aPageOfTheFeedEndsWithTheCommitThatReachesItsLimit`, which is expected to fail.

## Suggested fix

Hand out positions with a gap between any two, so that a page can end after every commit.
