# After a migration, a deed was sent again under another key

Found by a model that wrote none of the code, on real nodes.

## How it showed

A keyed payment used up its attempts. After a migration that added `keyedBy`, `fermata retry` sent it under the business key, and it was paid twice.

## Cause

A call that is reopened is built from what the present program asks. A rewind that reopens a cancelled or timed-out call did the same.

## Fix

A deed's facts keep its first business key, or that it had none, and the worker puts that back whenever it sends the call again. The refusal of [915](915-migration-changes-a-business-key.md) alone would not do: no replay reaches a deed that a rewind has cut off. Keeping the key in the home's delivery would have changed what old log entries do.

For a deed of an earlier release, the migration takes the key from the old program's replay. If a rewind has also cut that deed off, its key is not known, and [the migration is refused](1330-migration-trusts-what-it-cannot-compare.md).

## Test

`MigratedKeysTest.aCallThatWasGivenUpIsSentAgainUnderItsFirstKey`. [The design page](../what-a-migration-compares.md) says why the simulation missed it.

## Cost

Three bytes, and the business key if there is one, in the append of each deed and in its record until it succeeds.
