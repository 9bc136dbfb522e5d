# The repeat of a committed start got 400

## How it showed

The outside review found it.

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

A second reviewer repeated a start through each of three real nodes after another deploy, and got its outcome. The same id got 409 with another input, and 400 with an unknown type. The input's type was the same in both deploys, so this did not test the fix itself.

A third reviewer used two deploys with different inputs, on three real nodes. The repeat got its outcome through each node, in another spelling, while read-only, and 10,020 times through a split and a killed node.
Fifteen hostile inputs under the same id were refused, and harmed no home.
