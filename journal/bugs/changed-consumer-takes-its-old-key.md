# A changed consumer took a tuple of its old key

## How it showed

A tester of the triggers changed a consumer's key and type while a tuple awaited its retry. The new type consumed that tuple.

## Cause

A retry looked under the tuple's key, whatever the definition said.

## Fix

Retries of keys that the definition does not cover are dropped. Their tuples stay where they are.

## Test

`TriggersTest.aChangedConsumerRetriesNoTupleOfItsOldKey`, which failed before the fix.

## Cost

None.
