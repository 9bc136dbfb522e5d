# One tuple stopped a consumer

## How it showed

The outside review found it.

After a tuple whose failure quoted an emoji, or after 200 keys of control characters, nothing more was consumed, and `lastError` was empty.

## Cause

The trigger's state could not be written: its `lastError` had half of a surrogate pair, or its runs' keys made it larger than a tuple. Each round built the same state again.

## Fix

A reason is cut between characters, and `lastError` replaces any half that a program made itself. A consumer adds no run once the keys of its runs take 512 KiB.
If a round's state is rejected all the same, the reason alone is stored in `lastError`. No test reaches that last resort.

## Test

`TriggersTest.anErrorWithHalfAnEmojiDoesNotStopAConsumer` and `keysThatWouldOverfillItsStateDoNotStopAConsumer`.

## Cost

With the longest keys of control characters, 86 runs go on at once, whatever `--limit` says.

## Review

A second reviewer tried 256 failing tuples with long keys of escaped characters, with retries and dead letters. It held.
