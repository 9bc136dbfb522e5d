# With an archive, one shard without a leader holds every deed

**Found by.** A model that read the project's own record for stated limits.

**How it shows.** Workflows that need only the other shards commit, but their deeds wait. So do all deeds while a shard writes its first image, which begins again when its leader changes.

**Cause.** A deed waits for a cut, and a cut needs every shard.

**Resolution.** [A backup](../backup-or-standby.md) holds nothing. For a standby this is the stated price, and it now includes answers. The manual recommends three regions first.

**Why a standby cannot avoid it.** Nothing was built. On paper, a cut cannot repeat the missing shard's last part: that shard may have taken part in commits since, which the others would then have alone. Nor can a deed wait only for its own home's log,
since a promoted cluster could not use that log beyond the cut. It could use it to pause those workflows, which is the fix left to try.
A cheaper one would let deeds go once the store has the shard's note of the stall, and let a promotion pause everything. But a lost workflow that is submitted again does not pause, so that would trade a stall for a doubled deed.

**Test.** `ArchiveModesTest.aShardWithNoLeaderHoldsUpTheOthersOnlyUnderAStandby`.
