# A node that was stopped while it caught up never started again

**Found by.** A tester of faults at the peak.

**How it showed.** A node that was paused during an import, and killed five seconds after it went on, ran out of memory at each later start.

**Cause.** A start applied all of each replica's log before any replica saved. Small tuples take several times their size once they are applied. `UnappliedEntries` also applied without a save while its queue was long.

**Fix.** No backlog is applied beyond the lane's share for unsaved writes (`Applier.mustSaveFirst`). A start stops there, and the rest comes in batches from the disk, as it does after a copy. That does not depend on how long the stored log is, or on the release that wrote it. See [the design](../replica-memory.md).

**Tests.** `LogMemoryTest.aStartAppliesOnlyWhatFitsAndTheRestAfterASave`, which applied 139 entries at the start without the fix, and `aGroupWhoseReplicasAllStartOnLongLogsGetsALeader`. The simulation's small settings now have a small share, so its seeds take this path.

**Rerun.** The tester's script passed on seven cores, after ten million tuples. On four cores it failed without the fix, with SIGKILL and with SIGTERM.

**Cost.** A replica that starts on a long log cannot lead until it has applied all of it, with saves between.
