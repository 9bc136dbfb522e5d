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
write on such an object halts. We exempt `transient` fields, where Guava caches views, and do not guard arrays, which would slow every loop.
That leaves a hole, which the documentation names.

**Surprises.** Guava's map entries extend the JDK's `SimpleImmutableEntry`, which needed a shape of its own. `Hashing` reads the clock for a seed
when it initializes, and gets 0. Kotlin's and Guava's lists extend `AbstractList`, whose `modCount` no checkpoint can reach, so the loader hides it with a
field of its own.

`OrdinaryJavaTest` runs about 75 expressions from five libraries and the JDK, restored from a checkpoint at every wait, and compares them with plain Java.

## Logging

The usual way is a logger that is silent during a replay. But a step here may also be undone, by a rewind or because its worker was replaced, and would
be logged twice. So lines travel with the step's progress, and the worker writes them when the home has accepted that. The home keeps the last 20 for
the console. A worker that dies just after the append loses its lines from the node's log, and a runaway's last lines are lost with its step.

## The test kit's sleeps

Virtual time leapt by a hundredth of the wait so far, so each sleep was late by that much, and the error compounded: 1,000 sleeps of a minute took 16,056
hours. A leap now stops at the next timer that any workflow has set.
