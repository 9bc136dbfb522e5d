# A migration keeps an absence that its new constructor would not see

## How it showed

A workflow found no `ann@x.org` beside a stored `Ann@x.org`. It was migrated to a record that makes addresses lower case, and committed that there was none.

## Cause

A replay tried the new record only on the tuples that the old one had fetched.

## Fix

A migration already rewinds to the first count. It now also rewinds to a failed match that fetched less than the new record needs, and to a pick that no longer matches (`PassedOver.mustLookAgain`).

At first it tried the picks only if the new record had such a constructor. So a migration that *removed* one kept `Ann@x.org` as the match of `ann@x.org`, and committed that it was there.
Now each pick from a shared channel is tried.

## Test

`ConstructedValuesTest.aMigrationToAConstructorThatChangesMoreLooksAgain`, and `soDoesOneToARecordThatChangesNothing`.

## Cost

Such a migration rewinds, so it can end in a conflict. A read-only workflow that has made a call is refused instead ([917](917-migrated-report-misses-tuples.md)).
If the old constructor hid a tuple that matches without it, the migration is refused. That is safe, but its message calls the tuple malformed.
