# A repeated reply was told that it was too late

## How it showed

A tester of the clients dropped the 200 for a reply, on a cluster with `--journal-retention-bytes 1M`. The workflow committed on that answer. The repeat, 8 s later, got 410.

## Cause

The answers go with the journal, and every reply after that counted as late.

## Fix

A workflow keeps a digest of each posted answer for as long as its outcome, and a reply that has one gets 200.

## Test

`RetryTest.aRepeatedReplyIsAcknowledgedAfterTheJournalHasGoneAndAnotherIsNot`, which failed before the fix.

## Cost

Eight bytes in the outcome for each posted answer, from format 8 on.

## Review

A second tester found the receipts kept after a purge, a restart and a restore. But a post that only repeats the call's own response leaves none (known issue 103).
The workflow is usually archived by then, and an archived record is never written again. Left to try: a receipt under a key of its own.
