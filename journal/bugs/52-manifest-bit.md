# 52. One flipped bit in a MANIFEST hung the whole node at every start

## How it showed

The outside review found it.

The node used a whole core, logged nothing and never listened.

## Cause

`RocksDB.open` (10.10.1) never returns if a record after the first has the type of a recycled log.

## Fix

`DatabaseRecovery` checks CURRENT and the manifest before it opens a database, and sets the folder aside if they are damaged. A last record that is unfinished is allowed, since a crash can leave one.
A flipped length looks the same, and makes RocksDB delete the newer tables, so links to the files are set aside first.

## Test

`DamagedFilesTest` flips each bit of a record's length and type. It failed before the fix.

## Cost

A start reads each manifest, of at most a few megabytes, once more. A crash within a write of a manifest leaves a `.damaged` folder for the operator to delete.

## Review

A second reviewer replaced a real node's manifest by 40 kB of random bytes. The folder was set aside at once.
