# A cluster that could not read its fence went on acknowledging

**Found by.** A model that wrote none of the code, testing real nodes.

**How it showed.** After `sudo fermata promote`, the fence was a private file of root. The old cluster acknowledged 60 of 60 puts in the next minute, and all were lost. The same held, without bound, for any cluster that was cut off from the store.

**Cause.** The fence worked only if the old cluster heard of it. An unreadable one counted as an outage, and outages stopped only deeds.

**Fix.** [A lease](../archive-lease.md), which `promote` outwaits. The fence is also an object of its own, whose existence is enough, and a file that root writes gets its folder's owner.

**Test.** `FenceTest.aClusterThatCannotSeeItsFenceHasStoppedWhenThePromotionEnds`, and `StoresTest` for the owner, when run as root.

**Why the simulation missed it.** Its old cluster is dead at the promotion.

**Cost.** An outage of the store of over 30 s stops commits. A promotion takes 36 s longer.
