# With `--key-field`, a consumer could not put its input unchanged

## How it showed

A tester of the triggers had a consumer forward its input. Each tuple with a field that the record lacked aborted as `unknown-field`, and went to the dead letters.

## Cause

What the program had read was worked out from the stored tuple, which lacks the key. So the put looked like a changed one.

## Fix

If the record reads the key, `CarriedFields` carries the fields of the input in place of the stored tuple's.

## Test

`TriggersTest.anInputThatWasGivenItsKeyKeepsItsOtherFieldsWhenItIsPutUnchanged`, which failed before the fix.

## Cost

It holds for workflows that start under format 8, so that older ones replay as they ran.
