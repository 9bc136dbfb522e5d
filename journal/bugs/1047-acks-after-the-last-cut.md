# A promotion loses the commits after the last cut (open)

**Found by.** A model that read the project's own record for stated limits.

**How it shows.** A commit is acknowledged, the region is lost, and the promoted cluster lacks it. That is usually the last second. It is up to 30 s if the store was out of reach, and unbounded while the store can be read but no cut can be made.

**Cause.** An ack waits for the cluster's replicas, and not for the archive.

**Why it is open.** [The lease](../archive-lease.md) ends the loss at the promotion. To lose nothing, every ack must wait for a cut: half a second, and for ever while any one shard is down. That was not built.

**Test.** `FenceTest.aPromotionLosesNoAcknowledgedCommit`, which is expected to fail. The simulation demands only the commits below the cut.
