# 55. The purge cannot keep up with a peak

## How it shows

With `--journal-retention-bytes 20M` and 600 results of 33 KB a second, one shard kept 541 MB after a minute.

## Cause

A leader purges at most 32 batches in each tick of 100 ms, and a batch closes at 32 KiB (`Retention`, `HomeLeader`).

## Open

Not fixed, and no fix has been tried.

## Test

`KnownBugsTest.theRetentionInBytesHoldsDuringAPeak`, which is expected to fail.

## Suggested fix

Propose the next purge as soon as the last is applied.
