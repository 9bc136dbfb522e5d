# A prepare from after the backup gets no ending (open)

**Found by.** A model that read the project's own record for stated limits.

**How it shows.** The old cluster prepares after its last backup, and is lost. The restored cluster never ends that prepare, so the service keeps its locks.

**Cause.** The backup has no trace of it. A promotion does not have this gap, since a prepare waits for a cut.

**Why it is open.** No cluster can know of it from the backup alone: the file is the same whether or not the prepare came later, and an ending must name its call, whose key comes from a secret that was drawn after the backup.
A restore to an earlier cut could find it in the later log. But such a restore may be a drill beside the live cluster, whose prepares it must not end. The service would have to list its prepares, or to ask about old ones, which is a new request in the participants' contract. Even then only a release could follow,
though the old cluster may have confirmed the same workflow elsewhere. That was not built.

**Test.** `RestoredPreparesTest.aPrepareFromAfterThatPointIsEnded`, which is expected to fail. The simulation demands such endings only after a promotion.
