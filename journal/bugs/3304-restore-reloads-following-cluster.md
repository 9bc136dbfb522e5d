# `restore` wiped a following cluster that was up to date

**Found by.** An outside review, on real processes.

**How it showed.** With `restore --follow` still running, `restore` cleared each shard and loaded its image again, several times. It sent up to 239 MB for 20 MB of tuples.

**Cause.** `restore` fixed its goal when it started, and the follower led the shards beyond it.

**Fix.** `restore` first tells each shard's leader that it is at work, and a follower then leaves that shard alone. Only then does it take the latest recovery point as its goal.
The leader keeps that in memory, for two minutes after the last piece. So an interrupted restore does not end the following for good, and a change of leaders costs at most the old race.

**Test.** `ArchiveModesTest.aFollowerLeavesAShardAloneWhileARestoreIsAtWork`.

**Cost.** None.
