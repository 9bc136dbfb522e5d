# Some errors of a handler were never reported (3359, 3056, 3109, 3055, 3105, 3358)

## How it showed

An outside review of the workers and clients, on real nodes found it. A Java `Error` or a Python `CancelledError` repeated a call without end. A `StopIteration` hung it for ever.

## Cause

The workers caught only `Exception`, and a lease that runs out uses up no attempt. An asyncio future cannot hold a `StopIteration`.

## Fix

Whatever a handler throws is one failed attempt. Python passes on only a cancellation of the task itself and a `KeyboardInterrupt`, and its worker reports those too.

## Test

`WorkerTest.anErrorFailsTheAttemptAlsoOnAnInterruptedThread`, `test_a_failure_reaches_the_workflow`, and `test_whatever_a_python_handler_raises_is_a_failed_attempt`.

## Cost

None.

## Wrong guesses and what is left

A call that kills its worker's process is still offered for ever, as a pushed one is sent for ever.
