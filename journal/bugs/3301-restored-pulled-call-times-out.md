# A restored workflow was not paused over a pulled payment

**Found by.** An outside review, on real processes.

**How it showed.** A backup had a pulled payment as leased, or as waiting for a worker. The old cluster got it paid. In the restored cluster the call timed out, and the workflow committed "unpaid".

**Cause.** The restore's mark was looked at only when a call got a sender. A call that waits for a worker, a lease's end, a rate or a backoff can time out first.
An unsent call that was withheld also kept its timeout running during the pause.

**Fix.** Every command on a marked workflow first puts the backup's open calls before the judge that senders pass (`CallsOfABackup`, `Delivery.withholdIfNeeded`), and pauses the workflow before the command has its effect.
So no timeout, cancellation or append gets past it, whatever it is that the call waits for. The same step ends all leases of the old cluster, and takes the timeout off a withheld call until the resume.
`RestoredCalls` visits the queues after a restore, so that the workflows are listed at once. Safety does not depend on it.

The last piece of a restore switches this on. The log that follows a restore by release 0.6 has applied its commands without it, and must keep its results when an archive replays it.
So in a cluster that 0.6 has restored, the first leader of this release logs a command of its own, `judge_restored_calls`, and the judging begins there.
The restore's shard time is not known, so every lease from before that command counts as the old cluster's.
The first version took the restore's wall time instead. Shard time starts near 0, so all later leases of a marked workflow ended at their first heartbeat. A second reading found that before any release, and `PullTest.aLeaseThatIsGivenAfterSuchARestoreLasts` shows it.
`PullTest.soDoesOneThatAnEarlierReleaseHasRestored` applies the last piece as 0.6 logged it. It has not run on a real cluster of 0.6.

A review of the design had noted that a claim remembered for a whole workflow that it had waited for the archive, although a renewal could add a call. It now remembers that for each call. No test shows that, since two size limits kept it from happening.

**Tests.** `PullTest.aRestoredDeedPausesAtOnceAndTimesOutOnlyAfterTheResume`, and two tests beside it. The old test sent a worker to the new cluster and used no timeout, so each call got a sender.
The script that showed it passes in both its forms.

**Cost.** One comparison for each command in a cluster that was never restored. For a day after a restore, each new leader reads its queues of waiting calls once.
