# A restored transaction that feeds a trigger never ends

**Found by.** A model that wrote none of the code, on real nodes.

**How it showed.** A backup has a running transaction that puts on a consumer's channel. After the restore it stayed running for ever.

**Cause.** The home refused its commit in favour of a pause, and a transaction cannot pause. So it ran again, and was refused again.

**Fix.** `AppendNotes` leaves transactions out. They end as the cluster begins to serve, when the trigger that reads their tuples still has its own mark.

**Test.** `RestoredDeedsTest.aTransactionThatTheBackupHasAsRunningEndsThoughItFeedsATrigger`. The simulation put its consumer's tuples before any backup. **Cost.** None.
