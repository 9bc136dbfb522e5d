# `promote` calls a cluster of the last release fenced

**Found by.** A model that wrote none of the code, on real nodes.

**How it showed.** A standby is upgraded first. Its cluster, still on the last release, is cut off from the store. `promote --original` said "The old cluster is fenced", and that one went on acknowledging commits.

**Cause.** That release has no lease. `promote` took "no doubt about deeds" for "has stopped".

**Fix.** `Promotion.stopsTheOldCluster` also demands a last cut of a release with a lease. Otherwise `promote` ends the chain at once, which is all that such a cluster looks for, and says that it must be stopped by hand. Nothing can stop code that is already released.

**Test.** `FenceTest.aClusterOfAReleaseWithNoLeaseIsNotCalledFenced`. The simulation runs one release. **Cost.** None.
