# 1254. An only replica served without its last commit if that was damaged

**Who found it.** A model that tried to refute our proofs. We had [called it unavoidable](gap-in-a-trusted-log.md).

**Cause.** A commit was acknowledged after one sync. Damage to the log's last batch then looks like a write that a power cut tore, which nobody had been promised.

**Fix.** A lone voter commits an entry only once a later write has followed it (`DurableLog.seal`). Damage to the entry then shows as a gap, and the replica waits and says so. Damage to the later write loses nothing.

**Test.** `OnlyCopyTest.itAlsoWaitsIfItsVeryLastCommitIsDamaged`. The simulation damages no only replica.

**Cost.** With one replica, each write of the log waits for two syncs in place of one. Under load the second is the next batch's. It was not measured.
