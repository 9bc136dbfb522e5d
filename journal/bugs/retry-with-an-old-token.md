# The retry after a 401 went with another old token

## How it showed

A tester of the connectors revoked all tokens, and restarted a node during the backoff. The one retry came from another node, with its own old token, and the call was refused for good.

## Cause

Only the lane that saw the 401 dropped its token.

## Fix

The home marks such a retry, and its sender replaces its token first, unless it has done so in the last second.

## Test

`RetryTest.theRetryAfterARejectedTokenAsksItsSenderForANewOne` and `OddServicesTest.aCallWhoseTokenWasRejectedElsewhereGetsANewOne`, which failed before the fix.

## Cost

At most one more fetch a second for each lane. The mark is sent without waiting for a format, since it is never stored and an older node ignores it.

## Review

A second tester revoked the tokens twice within the 30 s for which a token first counted as new. That is now one second, so both revocations and the change of sender would have to fall within it.
