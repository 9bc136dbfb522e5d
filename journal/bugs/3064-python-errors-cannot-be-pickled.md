# Python's errors could not be pickled

## How it showed

An outside review of the workers and clients, on real nodes found it. An `AttemptFailedError` from a process pool broke that pool for good.

## Cause

They gave `Exception` other arguments than their constructors take.

## Fix

A common base class restores them without the constructor.

## Test

`test_python_errors_survive_pickling`.

## Cost

None.
