# A promotion loses the commits after the last cut

**Fixed** by [making an archive either a backup or a standby](../backup-or-standby.md). A standby holds every answer and call until a cut has it, and a backup is never promoted. The tests are `ArchiveModesTest`, `StandbyGateIT`, `RegionLossIT` and the simulation's `PromotionCheck`.
The rest of this page is the first, partial fix, and the argument that a promise had to go. Of that fix only the complete cut remains.

**Found by.** A model that read the project's own record for stated limits.

**How it showed.** A commit is acknowledged, and the promoted cluster lacks it. That was so even beside a sound old cluster, and without bound while the store could be read but no cut could be made.

**Cause.** An ack waits for the cluster's replicas, and not for the archive. And `promote` ended the chain as its first step, so a live cluster could not hand over the rest.

**Fix.**

- `promote` writes the fence, waits for the lease, and only then ends the chain. A fenced cluster is read-only for good. Once every shard is at rest, it adds a cut that is marked `complete`. Only with that does `promote` say that nothing is lost.
- A shard takes no writes from ten minutes after it last heard of a cut. That is in shard time, so it outlasts failovers and needs no wall clock.
- After 30 s it leaves a note in the store. `promote` then refuses before it writes the fence, unless it is told `--accept-loss`.

**What lost.** A fenced cluster that simply went on cutting would win every race for the chain's end against a distant `promote`. Ending the wait at the complete cut would be unsafe, since a new leader with an old view can answer reads until its lease ends.
A bound of 30 s would let one slow image, or one shard without a leader, stop the whole cluster.

**What stays open.** The acks since the last cut are lost if the old cluster is gone, or lacks its store or a shard.

**The attempt.** [A patch](../experiments/archive/acks-wait-for-a-cut.patch) holds each ending that a client is told until a cut has it. No commit was then acknowledged while the store was down or full, so three fault tests failed:
`ArchiveTest.onlyDeedsWaitWhileTheStoreIsFull`, `ArchiveUpkeepTest.logsStayBoundedWhileTheStoreIsFullAndAnImageThenBridgesTheGap` and `FenceTest.aShortOutageOfTheStoreStopsNoCommitEvenWithAFailover`. By the code, one shard without a leader would stop all acks too.

**No fix keeps the released promises** that no ack waits for the archive, and that commits go on while no cut can be made.

1. Take two runs that are equal until the store is full. In the first a client then sends a put, and by those promises gets its ack. In the second it sends nothing.
2. In both, all nodes of the cluster are then destroyed, and a standby is promoted.
3. A standby learns only from the store, which has the same bytes in both. So it has the put in both or in neither.
4. It must not have it in the second, so it lacks it in the first.

So this is a choice between promises, and no proof that the loss cannot be cured: an archive that is a synchronous replica would cure it. The loss needs all replicas of a shard to be destroyed or given up, which is beyond the promise that an ack outlasts any minority. The cure would let
an ordinary fault of the store stop every ack. For the same reason `promote` cannot refuse whenever it may lose something, since it would refuse after every real loss.

**Tests.** In `FenceTest`: `aClusterThatSeesItsFenceHandsOverAllThatItHasConfirmed`, `aClusterThatMakesNoCutStopsTakingWritesUntilItDoes` and `aPromotionThatIsKnownToLoseCommitsIsRefused`. `aPromotionLosesNoAcknowledgedCommit` is expected to fail.
The simulation missed it because it demanded only the commits below the cut.

**Cost.** A full store, a lost shard or an image that takes over ten minutes now stops all writes. Three new fields in format 10.

A second model has tried to refute this page's argument: [its verdict](../limits/second-reading.md).
