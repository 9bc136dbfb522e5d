# A resumed copy of a map's keys is made anew

**Found by.** An outside review of release 0.6, on real nodes.

**How it showed.** A program's `keySet()` returned a copy. After a kill, the copy held a key that was added later, and the workflow committed that nothing was unapproved.

**Cause.** A view is saved as the call that made it, and any result of `keySet()` was taken for a view, even if the program's override had made it.

**Fix.** `Recipe.make` returns an override's result as it is. A part of an unmodifiable view of a program's collection becomes an unmodifiable view of that collection's own part. `Recipe.isRepeatable` names the few calls that may be made again, and both the save and the restore refuse all others.

**Tests.** `JugglerTest`, whose `CopyingMap` returns such copies.

**A fault of the fix (4222).** At first a fork refused those calls too. A tester showed that `forkEach` over `Lists.partition` of a reversed `ImmutableList` then aborted a workflow that 0.6 had parked. Every run makes the same copies, so only checkpoints refuse them now. `PlainJavaTest` has the case.

**Cost.** A view that an override gets from `super` can no longer be saved or copied.
