# 55. The purge could not keep up with a peak

## How it showed

The outside review found it.

With `--journal-retention-bytes 20M` and 600 results of 33 KB a second, one shard kept 541 MB after a minute.

## Cause

A leader purged at most 32 batches in each tick of 100 ms, and a batch closes at 32 KiB.

## Fix

The next purge is proposed as soon as the last is applied. Each is as small as before, so other commands still go on between them.

## Test

`KnownBugsTest.theRetentionInBytesHoldsDuringAPeak`.

## Cost

While a backlog is purged, each write of the shard's log may carry one purge. No format changes.

## Review

A second reviewer looked for a purge that repeats without progress, and found none. Another ran 2,000 results of 33 KB with four failovers. Both shards
came down to their limit, the purges then stopped, and a parked workflow went on.
