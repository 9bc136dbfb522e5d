# In a rolling upgrade, a dead node is not replaced

**Found by.** An outside review of release 0.6, on real nodes.

**How it showed.** A new voter died, and an upgraded spare copied the shard but never became a voter.

**Cause.** The dead voter is dropped only if most of the others are fit, and an old voter never counted as fit.

**Fix.** An old voter that is proven and has the log counts. It is still never given the lead. See [3456](3456-slow-upgrade-leaves-two-voters.md).

**Tests.** `SlowUpgradeTest.aNodeThatDiesForGoodIsReplaced`.

A switched group that has lost one of its two new voters needs a spare of the new release. `fermata status` says so.
