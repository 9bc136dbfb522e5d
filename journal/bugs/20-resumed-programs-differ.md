# 20. Accepted programs end differently once they are resumed

## How it showed

The outside review found it.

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

A test then went through the whole allowlist, and these were fixed too:

- **A view of a `SortedSet`** came back as a set of its own, if the variable's type was `SortedSet` and not `TreeSet`. `Recipe` now knows those methods.
- **Exceptions** keep disabled suppression and a cause that was set to null. `ThrowableState` reads both from the fields of the serialized form.
- **`==`** holds for what is inside a constant of the API's types, for `Retry.standard()`, for the numbers and durations that the JDK caches, for locales, and for the parts of a date and time (`IdentityShapes`).
  A `ZonedDateTime`'s text depended on that. The JDK's own unmodifiable views and a sequenced map's entries keep their classes.
- **Between JVMs:** the hashes of eight more types; the text of formats, digests, gatherers, spliterators and parsed dates; the locale of `DateTimeFormatter`'s constants;
  `Locale.availableLocales()`; the names of lambdas and proxies; and the order of fields in the message of a failed parse.
- `Deque.reversed()` on a `LinkedList` threw a `ClassCastException`, since a bridge method had taken its recipe's place.

One more part was fixed after that:

- **`==` on strings and boxes.** A checkpoint says which strings are interned, and which boxes were made with `new`. Where a value of the JDK hands out a string from a cache of its own, a program gets the interned one,
  and it gets a copy of a `BigDecimal`'s digits (`JdkCaches`). Java leaves open which object those methods return. To compare strings by value would be simpler, but would differ from what Java does specify.

## Test

`AllowlistTest` asks `Allowlist` for every type and member, generates a call of each, and fails if it finds no receiver for one. It chains those calls into short programs, and runs each straight, as plain Java,
restored after every step, and in a second JVM with another language and zone. It includes `==` on every result but strings beside a `URI` or a class, and compares with Java only where Java specifies the result. It does not vary the line separator.

`ResumingTest.aProgramEndsAlikeWhetherOrNotItIsResumed` and `ExactnessTest`. For what is left, two tests in `KnownBugsTest` are expected to fail.

## Cost

A checkpoint hashes or compares each key once more. Checkpoints have new shapes, which are written only for workflows of the third encoding (format 7). Their version and the numbers of constants are unchanged.
The later shapes are written for every workflow once format 8 is on. Changes that a replay could notice apply only to workflows of the fourth encoding (`Edition`), unless the old result differed between JVMs or restores anyway.

A save looks each string up in the JVM's table. That was not measured.

## What is left

A tester of the fixes broke two attempts, which were undone:

- A list or set of the JDK hashes its enums by identity, and a program's own `hashCode` gets their names' hashes, so a hash table does not find the one by the other. We gave the JDK the hash of an equal collection of its own.
  That has to walk the program's collection, which halted on one with a cycle and threw on one that cannot be listed. It also changed the replay of old workflows, which share the program's constant tables. That was worse than the bug.
- `==` on the parts of a `URI`, and on `getCanonicalName()`. Those may be null, and with a call inserted behind them, the JVM's message for that null named our call. Workflows that had put the message into a request diverged at the upgrade.

The same tester found that old workflows got the root locale from `DateTimeFormatter`'s constants, and diverged. They now get the machine's. A first repair gave them the JDK's constants, which a node has already set to the root locale; only the tester's script on real nodes tells the two apart. `ExactnessTest` has all three cases, which failed before. Also left:

- Workflows from before the fourth encoding still get the JDK's cached strings and digits, since their replay must not change.
- Workflows from before the third encoding keep the old cursor, and their forks copy as they did.

## Review

It held against a second reviewer, who kept exceptions, entries, singletons with nulls, empty `nCopies` and statistics through a checkpoint and a failover.
The cursor of enums was not attacked.

A further review of the later fixes found that a restore ran a program's own `initCause` again, and that an old workflow's fork copied a view of a `SortedSet` in the new way, which changed its replay.
Both are fixed, with cases in `ExactnessTest`. Cycles of causes, views of views, 30,000 nested maps, cached numbers and the formatters' constants held.
Workflows that the two previous versions had parked committed after a rolling upgrade and a kill of each node.

A tester of upgrades then found that the machine's locale was wrong for workflows of format 7, which had only known the root locale, and that a program's own constants got the root locale under every edition.
Now only the first edition gets the machine's, also in its constants: such a program is loaded a second time for it. `OldConstantsTest.eachWorkflowSeesTheJdksFormattersAsItDidBefore` failed before.

## Since then

`==` on the parts of a URI and the hashes of most enums have since been fixed, and the old editions are gone. [Values](../values.md) says how.
So has the last miss in hash tables, which closes this bug.
