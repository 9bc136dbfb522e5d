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

A second tester found the receipts kept after a purge, a restart and a restore. But a post that only repeated the call's own response left none (bug 103).
Such a post now leaves one too. If the workflow is archived by then, the receipt is added to its stored outcome. An after-commit call that is closed acknowledges any post, so it gets one receipt for all.
A post also counts as a repeat if the response had recorded headers, which no post has. Before, it got 410 as soon as the workflow had ended.

`RetryTest.aPostThatEqualsTheResponseIsAcknowledgedAfterTheJournalHasGone` failed before that. It costs one more write of the outcome, whose eight new bytes the retention's size does not count.
