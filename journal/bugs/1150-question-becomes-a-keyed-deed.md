# A question that a fix made a deed kept its random key

Found by a model that wrote none of the code, on real nodes.

## How it showed

An open question was being retried. The fix made it a deed with `keyedBy`. It was moved, and went on under its old key, so a second submission of the order was paid too.

## Cause

The fix of [915](915-migration-changes-a-business-key.md) noted the keys of the old program's deeds alone.

## Fix

The keys of all calls are noted and recorded. A call that the new program makes as a deed must have the key that it had.

## Test

`MigratedKeysTest`, in its cases with a question. [The design page](../what-a-migration-compares.md) says why the simulation missed it.

## Cost

Three bytes in the append of each question, and in its record until it succeeds.
