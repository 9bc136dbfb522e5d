# A migration keeps an absence that its new constructor would not see

## How it showed

A workflow found no `ann@x.org` beside a stored `Ann@x.org`. It was migrated to a record that makes addresses lower case, and committed that there was none.

## Cause

A replay tried the new record only on the tuples that the old one had fetched.

## Fix

A migration already rewinds to the first count. It now also rewinds to a failed match that fetched less than the new record needs, and to a pick that no longer matches (`PassedOver.mustLookAgain`).

## Test

`ConstructedValuesTest.aMigrationToAConstructorThatChangesMoreLooksAgain`.

## Cost

Such a migration rewinds, so it can end in a conflict. A read-only workflow that has made a call keeps its snapshot and its old matches, as it does its counts.
