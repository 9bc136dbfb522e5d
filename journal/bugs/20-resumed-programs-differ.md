# 20. Accepted programs end differently once they are resumed

## How it shows

After a checkpoint is restored, a `TreeSet` in which two elements have come to tie loses one, a `singletonList` cannot be sorted, `== Instant.MAX` is false,
a loop over an `EnumSet` that swaps a member skips one, and a `ParseException` has lost its offset. With no checkpoint, `Pattern.namedGroups()`, `ZoneId.SHORT_IDS` and
`super.toString()` differ between JVMs, so a call that contains them is made again under another key.

Seen once in the test kit: `nCopies(..).remove`, an `EnumMap` changed in its loop, a `HashSet` whose keys have become equal, `==` on other constants of the JDK, and a relative `URI` with a colon.

## Cause

`CollectionShapes` refills a set by adding to it, and restores some lists as another class. `Constants` knows only a few of the JDK's constants, `Cursor` caches an iterator, and `ObjectShapes`
overlooks the fields of the JDK's exceptions. The order of the JDK's own maps is drawn for each JVM.

## Open

Not fixed, and no fix has been tried.

## Test

`KnownBugsTest.aProgramEndsAlikeWhetherOrNotItIsResumed`, which is expected to fail. It has the five cases that need a checkpoint, and not the three that need two JVMs.

## Suggested fix

Check that a refilled set has its old size. Give the kinds in `Collections` their own shapes, number the static fields of the allowed classes, and drop a cursor's cache at each wait.
Refuse to save exceptions with fields of the JDK. Copy those maps in a fixed order, and redirect `Object.toString`.
