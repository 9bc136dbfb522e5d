# A stop of the archive let a fenced cluster send its deeds

**Found by.** A model that wrote none of the code, testing real nodes.

**How it showed.** A payment waited for a cut in the old cluster, and the promoted one made it. A plain `archive --stop` on the old one sent it too. `read-only --undo` likewise let that cluster commit again.

**Cause.** FENCED was an ordinary state, which a stop turned into OFF. Without an archive, no deed waits.

**Fix.** The control group refuses any change of a fenced archive, and the end of its read-only mode. A fenced cluster has no lease. A cluster that stopped its archive by force, and later finds a fence there, is fenced too.

**Test.** `FenceTest.noCommandLiftsAFence`, `FenceTest.aClusterThatWentOnByForceStopsOnceItFindsAFence`.

**Why the simulation missed it.** Its old cluster is dead at the promotion.

**Cost.** After a promotion by mistake, the old cluster's data must be backed up and restored.
