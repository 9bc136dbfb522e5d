# A migration kept a peek that failed the new pattern, and a message that it was to skip

Found by a tester, on real nodes.

## How it showed

A fix changed the order of an enum. A workflow that had peeked at lots of at least `GOOD` was migrated, and the new code got `POOR` from that peek. Another had an unread message that the new record rejects. `--allow-repeats` moved it, and the next `receive` aborted it.

## Cause

A peek's event has the pattern as it is written, and its tuple was only decoded. The flag left out the check of the messages, but dropped none.

## Fix

`PeekPremises` compares each peek's typed pattern, and its record's code where that decides, with the old program's. If they differ, its tuples must match the new pattern. A peek that shows an absence, as an empty or an ordered one does, then needs `--allow-repeats`. What a run before a rewind has seen is used again only if it matches.

With the flag, a message is skipped only if its mailbox is gone. Any other must fit. Dropping it instead would lose a message that its sender was told is stored.

## Test

`MigratedPeeksTest.soIsCodeWhosePatternItDoesNotMatch` and the two after it, and the last two of `MigratedRecordsTest`.

## Cost

A workflow with a message that the new record rejects cannot be migrated until the record accepts it.
