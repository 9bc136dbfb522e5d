# A failure that the node refused was repeated for ever

## How it showed

An outside review of the workers and clients, on real nodes found it. A negative wait or a message of 1.2 MB got the post refused, and the lease ran out.

## Cause

The workers fell back to a short 500 only for a refused success.

## Fix

All three clamp the wait and shorten the message, so the status stays. Any outcome that is refused for its form falls back to the 500.

## Test

`test_a_failure_reaches_the_workflow`, with `bloat`.

## Cost

None.
