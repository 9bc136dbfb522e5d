# 20. Accepted programs end differently once they are resumed

## How it showed

After a checkpoint is restored, a `TreeSet` in which two elements have come to tie loses one, a `singletonList` cannot be sorted, `== Instant.MAX` is false,
a loop over an `EnumSet` that swaps a member skips one, and a `ParseException` has lost its offset. With no checkpoint, `Pattern.namedGroups()`, `ZoneId.SHORT_IDS` and
`super.toString()` differ between JVMs, so a call that contains them is made again under another key.

Seen once in the test kit: `nCopies(..).remove`, an `EnumMap` changed in its loop, a `HashSet` whose keys have become equal, `==` on other constants of the JDK, and a relative `URI` with a colon.

## Cause

`CollectionShapes` refills a set by adding to it, and restores some lists as another class. `Constants` knows only a few of the JDK's constants, `Cursor` caches an iterator, and `ObjectShapes`
overlooks the fields of the JDK's exceptions. The order of the JDK's own maps is drawn for each JVM.

## Fix

- **Restored exactly** (`ExactShapes`): the JDK's public constants, by name; `singletonList`, `singleton`, `singletonMap`, `nCopies` and `Map.entry`, as their own classes.
  `EnumCursor` goes through an `EnumSet` or `EnumMap` as the JDK does, with no cache.
- **Not saved**, which costs only the checkpoint: a set or map in which two keys have come to tie, an exception with fields of the JDK, and a URI that its own text does not spell.
- **The same in every JVM:** `namedGroups()`, `SHORT_IDS`, `aliases()`, `availableCurrencies()`, `super.toString()`, the text of summary statistics, and the hashes of `MathContext` and the API's records.

## Test

`ResumingTest.aProgramEndsAlikeWhetherOrNotItIsResumed` and `ExactnessTest`. For what is left, `KnownBugsTest.aRestoredExceptionKeepsItsSuppressionDisabled` is expected to fail.

## Cost

A checkpoint hashes or compares each key once more. Checkpoints have new shapes, which are written only for workflows of the third encoding (format 7). Their version and the numbers of constants are unchanged.

## What is left

- The cases were found by hand. Nothing yet tests the whole allowlist mechanically, so there may be more.
- A restored exception forgets that its suppression was disabled, or that its cause was set to null. The JDK tells neither.
- `==` fails after a restore for what is inside a constant of the API's types, and for values that the JDK caches without naming them, such as `BigDecimal.valueOf(5)`.
- Workflows from before the third encoding keep the old shapes and the old cursor. They do get the refusals.

## Review

It held against a second reviewer, who kept exceptions, entries, singletons with nulls, empty `nCopies` and statistics through a checkpoint and a failover.
The cursor of enums was not attacked.
