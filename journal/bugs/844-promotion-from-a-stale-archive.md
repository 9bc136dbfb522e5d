# A promotion from an earlier archive wiped a current standby

**Found by.** A model that wrote none of the code, testing real nodes.

**How it showed.** A runbook still had the URL of an archive that had been stopped. `promote` cleared the standby, loaded the old state and served it. The live cluster was not fenced.

**Cause.** The guard compared only the clusters' ids. A feed that closes a shard takes it back to its goal, as `--at` needs.

**Fix.** `promote`, and `restore` without `--at`, first read every shard's bookmark and then the latest cut, and refuse if a bookmark is later. `promote` also refuses an archive that was stopped or has another heir, since it could fence nobody, and a standby on which a plain restore has closed a shard. All of that comes before the fence.

**Test.** `ArchiveRestoreTest.aStandbyThatIsAheadOfTheArchiveIsLeftAlone`, `FenceTest.aPromotionThatWouldFenceNobodyIsRefused`.

**Why the simulation missed it.** It has one archive, and an operator who makes no mistakes.

**Cost.** Going back to an archive that has ended takes `restore`.
