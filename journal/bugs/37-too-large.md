# Bug 37: workflows within their limits aborted as `too-large`

## How it showed

The outside review found it.

Seven open requests of 1 MB aborted if a checkpoint was due, and so did one `readAll` of 7 MB. A read-only report aborted on one match of 13 MB.

## Cause

The journal, the new calls, the checkpoint and the claims each have a limit, but all went to the home in one append of at most 12 MiB. And one match was one event, which could not be cut.

## Fix

An append over 8 MiB is sent as several: the journal with its memos, then the calls, then the checkpoint, and last the wait or the ending. A worker that takes over
after any of them replays what is there. An event over 4 MiB is journaled in parts, and parts without their last are dropped at a load. One append may have 14 MiB,
which holds a commit's tuples, its later calls and its result.

A read-only workflow could also hold only 24 MiB of fetched tuples. It may now hold all that it may match, and they count against its share of the node's memory, so a large report moves to a sandbox.

## Test

`LargeAppendsTest`, and `EventPartsTest` for a takeover between two parts. `NearLimitsTest` takes each row of the table to 95%, with a checkpoint due and across a failover.

## Cost

Up to three more replicated writes for a step of over 8 MiB. Parts are new in the journal, and only workflows that start once format 7 is on write them. An older workflow still
aborts on one match of over 14 MiB. A workflow's count of events includes each part.

## Review

A second reviewer inspected, exported and migrated a workflow with a match in parts, and then killed each node in turn. It committed. No real node was killed between two pieces.
A report of 126 MB in one match committed on nodes with heaps of 2 GB.
