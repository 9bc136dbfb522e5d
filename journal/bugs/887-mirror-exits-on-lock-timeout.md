# The mirror exited on a role's `lock_timeout`

Found by a model that wrote none of the code.

## How it showed

Somebody indexed its table, and the mirror ended with a stack trace.

## Cause

The state 55P03 was not among the transient ones.

## Fix

It is now, with those of `idle_in_transaction_session_timeout` and `transaction_timeout`.

## Test

`PostgresMirrorIT.aLockThatTimesOutIsTriedAgain`.

The simulation has no mirror, and its test's database had no timeouts.

## Cost

None.
