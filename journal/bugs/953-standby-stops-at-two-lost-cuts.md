# A standby stood still at two lost cuts, and reported no trouble

**Found by.** A model that wrote none of the code, attacking the fixes for damage and for the fence on real nodes.

**How it showed.** The cluster mended the archive with new images, and the standby never saw them.

**Cause.** The search for later cuts takes two misses for the end.

**Fix.** After 32 searches in vain, the standby lists the cuts.

**Test.** `ArchiveRestoreTest.aStandbySeesPastSeveralLostCuts`.

**Why the simulation missed it.** It runs no command.

**Cost.** A listing about every 8 s while no cuts come.
