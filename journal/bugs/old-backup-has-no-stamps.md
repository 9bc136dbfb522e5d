# After the restore of an old backup, a late request undid a later one

**How it showed.** An operator granted a right without a stamp, got no answer, and then revoked it. The cluster was restored from a backup of an earlier release, and the grant's retry arrived. It passed for the first request to change that right.

**Cause.** Those backups have no stamps. Requests with a stamp of the old cluster were refused as foreign all along, so only undated ones were exposed. A cluster that an earlier release had restored kept the same hole after its upgrade.

**Fix.** The backup's position stands for all the stamps that it lacks, in `Backups` and in `ViewConverter`. A revocation leaves no trace, so no narrower rule is safe.

**Tests.** `GrantRacesTest.norAfterTheRestoreOfABackupWithoutStamps` and `norAfterTheUpgradeOfAClusterThatAnEarlierReleaseHasRestored`. Both failed before.

**Cost.** In such a cluster, a deploy or a change of a setting over plain HTTP always needs a stamp. The commands and the Java client get one by themselves.
