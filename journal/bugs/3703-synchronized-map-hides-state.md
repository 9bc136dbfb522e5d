# A library's `synchronizedMap` hides its contents from the guards

**Found by.** An outside review of release 0.6, on real nodes.

**How it showed.** Workflows shared the objects in such a map, and saw each other's changes. After a kill, `==` failed for them, and 5 kg were committed as 5,000.

**Cause.** The walk over constants accepted any object of the JDK that has no shape, and looked inside only if it was a concurrent map.

**Fix.** `Constants.contentsOf` looks into every map, collection, entry and collector. One of the JDK's own lambdas cannot be looked into, so the deploy refuses a constant that leads to one with captured objects. The common ones, such as `IntPredicate.and`, are now recipes, whose operands are walked.
The newly found objects raise the program's count of constants. So its older checkpoints, which held copies of them, are rejected, and those workflows are replayed.

**Tests.** `PlainJavaTest.whatALibrarysConstantHoldsIsGuardedAndKeepsItsIdentity`, with five kinds of holder, and `aConstantThatNothingCanLookIntoIsObjectedTo`. All six fail on 0.6. Guava, commons-lang, joda-money and Kotlin still pass `EverydayTest`.

**Not covered,** by reading: a program's object that only a JDK lambda inside a collector holds, as with `Collectors.mapping`, and the value of a library's `ThreadLocal`.
