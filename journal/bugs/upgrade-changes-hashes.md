# The upgrade changed the hash codes of the API's records

## How it showed

A tester of the operator's tools parked a workflow on ed741bd2 whose once call held a channel's `hashCode()`. After the upgrade the call was sent again.

## Cause

A fix of bug 20 hashes every public record outside the program by its components, also one that defines a sound hash of its own.

## Fix

A workflow from before format 7 gets the hash that such a record defines. Later ones keep theirs. One from before format 7 that made such a call under f3b6c3ae sees the value change once more; nothing records which build computed it.

## Test

`ExactnessTest.anOldWorkflowGetsTheHashThatALibrarysRecordDefines`, which failed before the fix.

## Cost

None, but for that last case.
