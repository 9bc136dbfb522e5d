# A fork halts on values that the manual lists

**Found by.** An outside review of release 0.6, on real nodes.

**How it showed.** A fork that captured a `TemporalAdjuster`, a composed `IntPredicate`, a predicate from a `Pattern` or a reversed `LinkedList` aborted as `halted`.

**Cause.** They had no recipe and no shape.

**Fix.** They have one now, and so do the other primitive function types. The manual lists the synchronized and checked views as exceptions, which is what they were.

**Tests.** `PlainJavaTest.aProgramThatMovesAtEveryWait`.

`AllowlistTest` then showed an older fault: a call through reflection turned a lambda's `ClassCastException` into an `IllegalArgumentException`. Derived values now call through method handles.
