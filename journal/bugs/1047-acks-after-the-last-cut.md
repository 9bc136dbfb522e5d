# A promotion loses the commits after the last cut (partly open)

**Found by.** A model that read the project's own record for stated limits.

**How it showed.** A commit is acknowledged, and the promoted cluster lacks it. That was so even beside a sound old cluster, and without bound while the store could be read but no cut could be made.

**Cause.** An ack waits for the cluster's replicas, and not for the archive. And `promote` ended the chain as its first step, so a live cluster could not hand over the rest.

**Fix.**

- `promote` writes the fence, waits for the lease, and only then ends the chain. A fenced cluster is read-only for good. Once every shard is at rest, it adds one cut, marked `complete`. Only with that does `promote` say that nothing is lost.
- A shard takes no writes from ten minutes after it last heard of a cut. That is in shard time, so it outlasts failovers and needs no wall clock.
- After 30 s it leaves a note in the store. `promote` then refuses before it writes the fence, unless it is told `--accept-loss`.

**What lost.** A fenced cluster that simply went on cutting would win every race for the chain's end against a distant `promote`. Ending the wait at the complete cut would be unsafe, since a new leader with an old view can answer reads until its lease ends.
A bound of 30 s would let one slow image, or one shard without a leader, stop the whole cluster.

**What stays open.** The acks since the last cut are lost if the old cluster is gone, or lacks its store or a shard. Take two runs in which the store is out of reach, and the region is then destroyed. In one a commit is acknowledged, and in the other it was never sent.
The store has the same bytes in both, so no promotion can have that commit in just the first. The only cure is to hold each ack until a cut has it. That is possible, and was not built: it makes the archive a synchronous replica, with half a second for each ack and
none at all while the store or any one shard is away. For the same reason `promote` cannot refuse whenever it may lose something, since it would refuse after every real loss.

**Tests.** In `FenceTest`: `aClusterThatSeesItsFenceHandsOverAllThatItHasConfirmed`, `aClusterThatMakesNoCutStopsTakingWritesUntilItDoes` and `aPromotionThatIsKnownToLoseCommitsIsRefused`. `aPromotionLosesNoAcknowledgedCommit` is expected to fail.
The simulation missed it because it demanded only the commits below the cut.

**Cost.** A full store, a lost shard or an image that takes over ten minutes now stops all writes. Three new fields in format 10.
