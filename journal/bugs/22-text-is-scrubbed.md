# 22. Text that looks like an identity hash is silently changed

## How it showed

The outside review found it.

`String.format("[%s@%d]", "B", 120)` gives `[B]`, and `List.of("B@abc.de").toString()` gives `[B.de]`.

## Cause

`Text` hides identity hashes by running a regular expression over every result of `toString` and `format`.

## Fix

An object on its way into text passes through `Printed`, which prints collections, maps, entries, optionals and records part by part, and shows a class's name where the JDK would show an
identity. The loader does that for `toString`, concatenation, a record's `toString`, the formats, `Arrays`, `Objects`, assertions and the loggers.

Workflows from before the third encoding keep the old search (`Edition.FIRST`), since their call keys depend on it.

In two places the JDK writes an identity that nothing can reach first. From the fourth encoding on, neither touches data. An exception's message loses only the true identity of a program's loader,
which no program can learn (`Messages`). A `DateTimeFormatter`'s text is left alone inside its quoted literals.

The JDK also writes the numbers of lambdas and proxies into the message of a failed cast, and the fields of a failed parse in an order that differs in each JVM. `Messages` removes the numbers and sorts the fields,
but only where the text holds the whole message of a cause that the JDK made. The loader marks those that a program makes, and a restore those that it brings back.

## Test

`ResumingTest.textThatLooksLikeAnIdentityHashIsKept`, `ExactnessTest.textIsTheSameInEveryJvmAndKeepsItsData` and `anOldWorkflowMakesTheTextThatItMadeBefore`. `aRestoredValueBehavesAsInJava` has the messages that quote such words.

## Cost

One small object for each container that is printed. Not measured.

## What is left

- Old workflows still lose such text (`KnownOldRuleBugsTest`, which is expected to fail). If a program's static initializers make any, it is loaded a second time under the old rule, and old workflows run on that copy (`OldConstantsTest`).
- An old workflow that uses the JVM's message for a `toString` on null can replay differently, since that message now names `Printed`. `KnownTextBugsTest` shows it, and is expected to fail.
  The JVM makes the message from the bytecode, so a fix needs a branch before each `toString` of every program. That was not tried.
  By reading, the same holds from format 8 for the message of `getName` or `headSet` on null, which have stand-ins too.

## Review

A second reviewer ran about 50 expressions on the previous version, on this one, and as an old workflow. No identity got into text, and old workflows differed only in the two ways above,
and in the hash of a `MathContext`, which had differed between JVMs. An unmodifiable view of a program's own collection had lost that collection's `toString`, which is fixed (`ExactnessTest`).
Two small differences from Java were left, and are the same in every JVM: a *synchronized* view ignored such a `toString` (see below), and the message for a list given to `%d` names `Printed`.

A further review found that the fields were sorted in the message of any exception. That now needs a `DateTimeException` among its causes. Text like a loader's identity, and literals with quotes, held.

## Synchronized and checked views

Such a view does not tell what is behind it, so `Printed` listed its elements. `Wrappers` now stands in for the methods that make one, and remembers the source in a weak table. From the third edition on, `Printed` prints the source.
The view stays the JDK's own object, so old workflows, constants and checkpoints are as they were. A proxy, as for unmodifiable views, would have changed how a library's constants are numbered.

`KnownTextBugsTest.aSynchronizedViewHasTheTextOfItsList` failed before, and the case after it holds an old workflow to its old text. `ExactnessTest` has nested views. It costs one entry for each live view of a program's own collection, or of another view.

By reading, one case is left, and has no test or attempt: a part of a view, such as its `subList` or `keySet`, is wrapped inside the JDK. If the program's own part has a `toString`, that is still ignored.

## Since then

The rest has since been fixed, and the old editions are gone. [Values](../values.md) says how.
