# A wrong clock let a promotion miss a stop by force

**Found by.** A model that read the project's own record for stated limits.

**How it showed.** From reading: if the promoter's clock was over 5 minutes slow, or that of the node which was asked to force was fast, the promotion trusted a cut that lacked deeds.

**Cause.** Both waits compared the wall clocks of two machines.

**Fix.** The wait before a force goes by the monotonic clock of the node that is asked. The age of the last cut must also be short by the store's own times for that cut and the fence. A force after a promotion remains the operator's word, since a cluster that cannot reach the store can know nothing.

**What else was tried.** On paper: the store's times alone. But a write that hung on NFS can land an hour after its cut was made.

**Test.** `FenceTest.aSlowClockDoesNotHideAStopByForce`.

**Why the simulation missed it.** It never forces a stop.

**Cost.** A node that restarts begins its 15 minutes again.
