# A cursor that crossed a restore showed half of a commit

## How it showed

The outside review found it.

The first page came from the old cluster, and showed the debit of a transfer made after the backup. The second came from the restored cluster,
under the same position, and lacked the credit.

## Cause

A cursor's position had only to lie in the past.

## Fix

A restored cluster answers 410 to any cursor whose position is not its own. [Bug 27](27-feed-after-restores.md) says how it knows its own.

## Test

`RestoreFaultsTest.aCursorDoesNotCrossARestore`, which failed before.

## Cost

A read that began below the backup's position must start again too.

## Review

A second reviewer tried a restored cluster's cursor at another copy, and its own cursors across elections, power cuts and splits. It held.
