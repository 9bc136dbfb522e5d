# The Java client turned two ids into one

## How it showed

A tester of the clients cut two ids in the middle of different emojis. Both transactions were acknowledged, and only one took place.

## Cause

`URLEncoder` writes half a surrogate pair as `?`.

## Fix

The client refuses such an id or name, as a node does in keys and tuples.

## Test

`TypedCallsTest.anIdThatEndsInHalfAnEmojiIsRefused`, which failed before the fix.

## Cost

A workflow that was started under such an id must be asked for with a `?` in that place.
