# `forkEach` copies its item apart from its lambda

**Found by.** An outside review of release 0.6, on real nodes.

**How it showed.** A branch did not find its item in a set that its lambda had captured, and ordered from a blocked supplier.

**Cause.** The lambda and the item were copied in two walks, so an object that both reach was copied twice.

**Fix.** `RunningFlow.forkEach` copies the pair in one walk. A lambda that needs no copy is still checked only once, so the purchase does the same work as before, and makes one small object more for each branch.

**Tests.** `SharersTest.theItemOfAForkEachIsTheObjectThatItsLambdaHasCaptured`.

**Running workflows.** One that has a checkpoint after the fork keeps the copies that it has. One that is replayed across the fork now computes the right thing. If that changes a call or a match that it has recorded, it is paused as `diverged`. If nothing recorded differs, it goes on and commits the right result, and nobody is told that 0.6 would have committed another. The same holds for [3700](3700-new-exception-is-null.md), [3705](3705-resumed-keys-are-taken-anew.md) and [3707](3707-joiners-share-an-exception.md). Keeping the wrong behaviour for old workflows would have needed a second copier.
