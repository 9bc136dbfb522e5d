# 1920: A save still compared a tree's keys

**Found by.** A model that wrote none of the code, on a real node.

**How it shows.** A `TreeSet` of nine with a counting comparator commits 24, and 32 in a fork. A key that has changed its order halts the fork.

**Cause.** The fix of 1550 removed one check of the keys, and missed `ExactShapes.requireAscending`. `TreesTest` passes, probably because its count is copied before its tree is.

**Fix.** The check is deleted, since a tree that keeps its layout does not need it. See [keys with effects](../keys-with-effects.md).

**Test.** `KeyEffectsTest.keysAreComparedOnlyWhenTheProgramAsks`, and `KeyCheckTest` for a checkpoint.
