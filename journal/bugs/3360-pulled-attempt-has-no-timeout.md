# A pulled after-commit attempt had no timeout

## How it showed

An outside review of the workers and clients, on real nodes found it. A handler that hung kept its call for ever through its heartbeats.

## Cause

Only the sender of a pushed call applied that timeout.

## Fix

The home's leader times such attempts (`AttemptTimeouts`), and reports the same failed attempt that a sender would. So no command has a new meaning.

## Test

`PullTest.anAfterCommitAttemptTimesOutAlthoughItsLeaseLasts`, and `test_an_after_commit_attempt_that_hangs_is_followed_by_another`, which runs pushed and pulled.

## Cost

One more check for each change of a workflow. A pulled after-commit job of over 60 s now needs `.within(…)`.

## Wrong guesses and what is left

Ending the lease at the time of its grant plus the timeout would count the wait for a standby, and would change what the commands of the last release do.
