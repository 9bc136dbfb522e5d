# Libraries and logging in workflows

**Problem.** An outside review tried 124 everyday things in a workflow, and 67 worked. Every library was refused, even one of annotations
alone, since the loader checked every class in the JAR and took none older than Java 17. There was no way to log.

## Libraries

| Option | Verdict |
| --- | --- |
| Check only the reachable methods, by the same rules | Needed, but not enough. Guava's `Preconditions.checkArgument` reaches a logger and `identityHashCode`, on the path where an argument's `toString` throws. Kotlin's null checks reach `Thread`. Judged by reading. |
| A list of trusted libraries | It would be out of date with their next release, and let their impure parts through. Not built. |
| **Reachability, and traps in libraries** | Chosen. The author's reachable code is refused as before. In a library, a forbidden instruction halts the workflow that gets there. |

Traps alone would turn every mistake into a surprise in production. So a deploy also looks for library methods that cannot return without
meeting one, and refuses the author's call with the chain. `Stopwatch.createStarted()` is caught so. `ObjectUtils.identityToString(x)` is not,
since it returns early for null.

**Static state was the hard part.** Libraries keep tables in arrays and hash maps, and joda-money fills its currencies from a file in its JAR,
through a provider that it loads by name. Each program's initializers already ran at load, in a fixed order. So while it loads, a library may use reflection
and its own resources. Whatever its static fields then lead to is saved by number, as a constant, and is guarded: a collection's mutator or a field's
write on such an object halts.

**The first guard had holes.** It exempted `transient` fields, where Guava caches views, and left arrays and views alone, for speed. We guessed that only odd libraries would fall through.
Then we wrote 91 attempts at nondeterminism (`nondeterministic.txt`), each run twice in one program, and once more with another locale, zone and identity hashes. **25 succeeded**, and the first was plain:
a static `HashBiMap`, whose state is all arrays and transient fields.

| The hole | Attempts | Now |
| --- | --- | --- |
| Arrays, transient fields, iterators, views, `Collections.swap` and its like | 17 | All are guarded. Only programs with a library pay for the check on array stores. |
| Identity hashes in `StringBuffer.append`, `insert` and `Mac.toString` | 3 | Removed from the text, as elsewhere. |
| `MessageFormat`'s `{0,date}` takes the machine's zone | 3 | Halts. |
| A `ConcurrentHashMap` with enum keys, filled while loading | 2 | Halts on a key whose hash is not portable. |

For Guava's cached views there were three options. Allowing the write shares whatever is cached, which may be a mutable list. Halting breaks `keySet()` on every constant `ImmutableMap`.
We store nothing, where the method does not read the field again: the view is made anew each time, and the constant never changes.

The guards are a list of the JDK's mutators, so they stop mistakes and not a determined author. Two leaks are known and left: `DateTimeFormatter.ISO_DATE.getLocale()` is the machine's (refusing it could stop
stored programs from loading), and a JDK's locale data can change with its version.

**A wrong answer on the way.** Giving programs their JAR's resources removed their class files from the loader, from which the JSON binding reads Jackson's annotations. `@JsonProperty` was then ignored silently. `ValuesTest` caught it.

**Surprises.** Guava's map entries extend the JDK's `SimpleImmutableEntry`, which needed a shape of its own. `Hashing` reads the clock for a seed
when it initializes, and gets 0. Kotlin's and Guava's lists extend `AbstractList`, whose `modCount` no checkpoint can reach, so the loader hides it with a
field of its own.

`OrdinaryJavaTest` runs about 75 expressions from five libraries and the JDK, restored from a checkpoint at every wait, and compares them with plain Java.
`EverydayTest` does so for 155 things, each a program of its own, and 135 work. The list is ours, and not the 124 of the first survey, of which 67 worked.
Kotlin source was tried once by hand, on three nodes: its `mapOf` constants were refused as mutable, so a Kotlin class's constants are now guarded as a library's are.

## Logging

The usual way is a logger that is silent during a replay. But a step here may also be undone, by a rewind or because its worker was replaced, and would
be logged twice. So lines travel with the step's progress, and the worker writes them when the home has accepted that. The home keeps the last 20 for
the console. A worker that dies just after the append loses its lines from the node's log, and a runaway's last lines are lost with its step.

## The test kit's sleeps

Virtual time leapt by a hundredth of the wait so far, so each sleep was late by that much, and the error compounded: 1,000 sleeps of a minute took 16,056
hours. A leap now stops at the next timer that any workflow has set.
