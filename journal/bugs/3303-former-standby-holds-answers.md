# A backup that had once been a standby held a restarted node's answers

**Found by.** An outside review, on real processes.

**How it showed.** While shard 0 had no majority, a restarted node answered no request for any shard, although the archive had long been a backup.

**Cause.** Only shard 0 could tell a lane that the standby had ended, and the lane kept that in memory.

**Fix.** Once a recovery point is written for which no shard held its output, the view records that, as `released_since`. It names the version of the settings, so any change makes it void, even one by release 0.6, which would carry a plain flag along.
It is no change of the settings itself, and so overtakes no operator's command. The wait before a forced stop stays as it was.

**Test.** `ArchiveModesTest.aRestartedNodeOfAFormerStandbyAnswersWithoutAskingShardZero`.

**Cost.** One more version of the view after each change of such an archive's settings.
