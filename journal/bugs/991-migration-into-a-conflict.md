# A fix to a constructor was migrated into a conflict

Found by a model that wrote none of the code, on real nodes.

## How it showed

A workflow counted two guests, and told a service. The fix made the record reject a blank address. The dry run and the migration passed, and the workflow was paused as `conflict`. On its old code it would have committed.

## Cause

Such a finding is made again after every migration. Behind a deed that is refused if its premises differ, but those left out the record's code. Only read-only workflows compared it, by a hash of their own.

## Fix

The code is among the premises of each finding that is made again, and the separate hash is gone.

## Test

`MigratedMatchesTest.soIsAMatchThatANewConstructorMayChange`. [The design page](../what-a-migration-compares.md) says why the simulation missed it.

## Cost

Any change to a record that was counted before a deed now needs `--allow-repeats`, also a harmless one. A check that reads no tuples cannot tell which it is.
