# A transaction with 3,000 `absent` ended as `internal-error`

## How it showed

A second reviewer of [bug 29](29-exactly-as-read.md) sent one, and got "a transaction has no code". So it went at `ed741bd2`.

## Cause

Each `absent` is an event of the journal. After enough of them a checkpoint was due, and a transaction has no frames to save.

## Fix

A transaction takes no checkpoint. The size of its request bounds its journal.

## Test

`EqualValuesTest.thousandsOfWholeTuplesAreFoundAbsentOnASmallChannel`.

## Cost

None.

## Review

A second reviewer ran 3,000 `absent` conditions on channels of 0 to 33 tuples, with and without a match, and 9,000 with five failovers. All ended rightly.
