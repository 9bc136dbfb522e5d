# 47. One page of the change feed ended a node

## How it showed

The outside review found it.

64 shards each got one commit of 100,000 tuples. One `GET /v1/changes` then ended a node whose heap was 1,600 MB. The read role was enough.

## Cause

Each shard sent at least one whole commit, whatever its share, and the node kept all the answers of a round.

## Fix

A shard whose next commit exceeds its share answers only with that commit's position. The next round names the lowest such position, and only that commit is sent.
So a read holds one page, the shares of one round, and one large commit.

## Test

`LargeCommitsTest`.

## Cost

Each large commit takes one more round to all shards. A request for changes has a new field (format 7).

## Review

A second reviewer ran twelve random histories on 2, 8 and 32 shards, with large commits, commits across shards and commits of 3,000 tuples.
With limits of 1, 7 and 10,000, the pages had every commit once, whole and in order. It held. The heap was not measured again.
