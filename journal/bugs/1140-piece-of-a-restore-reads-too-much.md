# 1140. One piece of a restore can still do too much in one task

**Who found it.** The simulation: one of 500 new seeds with an archive, -810000762 at 66b0fbcc, failed with "a task read more than 380 records". No result was wrong.

**Cause.** We first took it for the endless rewind that other seeds showed at the time. But no workflow had over 39 appends. `PieceFeed` ends a piece by its bytes, purges and tickets, and not by the workflows that its commands load.
It is the rest of [an earlier bug](long-tasks-in-a-restore.md).

**Fix.** A piece has at most 256 commands, in a backup's tail too. Its bookmark names that number, so a stage that an earlier release began keeps its numbering.

**Test.** `StandbyTest.aBurstOfCommandsIsReplayedInSmallPieces`. The seed has since changed its story.

**Cost.** A standby needs a round trip for every 256 commands of a shard. That was not timed at the peak.
