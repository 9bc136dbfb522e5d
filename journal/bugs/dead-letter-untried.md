# A tuple went to the dead letters untried

## How it showed

The outside review suspected it.

Something else took the tuple of a consumer's workflow, which aborted with `no-match`. An equal tuple arrived before the retry, and with `--attempts 1` it was moved to the dead letters without a run.

## Cause

The consumer knows a tuple only by its value, and counted `no-match` as a failure of that value.

## Fix

A workflow that has lost its tuple sets the count of failures back to zero. A program's own `abort("no-match")` has no detail, and still counts.

## Test

`TriggersTest.aTupleIsNotBlamedBecauseAnEqualOneWasTakenFromItsWorkflow`.

## Cost

None. No format changes.

## Review

A second reviewer let two consumers fail on four equal tuples, took one of those meanwhile, and failed over. The program aborted with `no-match`, or threw the very text of a lost tuple. Just the other three ended in the dead letters.
