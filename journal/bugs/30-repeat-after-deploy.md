# The repeat of a committed start got 400

## How it showed

After a deploy whose input has one more field, the very same request got 400, though its workflow had committed.

## Cause

The input was checked against the latest deploy before the home was asked.

## Fix

Before a start is refused for its input or its type, its home is asked whether the id has this very request. If so, the client gets its status.

## Test

`RepeatAfterDeployTest`.

## Cost

Format 7. A bad start costs a read at its home, and gets 503 in place of 400 while that home is down.

## Review

A second reviewer read the change and saw nothing, but ran no case against it.
