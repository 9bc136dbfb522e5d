# A planned move to a standby lost a claimed call that no worker had got

**Found by.** An outside review, on real processes.

**How it showed.** A claim waited for its recovery point when the cluster became read-only, and got 503. Its repeat got nothing from the promoted cluster, and the at-most-once call failed as `LOST`.

**Cause.** A claim hands no call back, and relies on its repeat. But its lease was computed from the cluster's id, to keep a restored cluster from honouring it, so a promoted one did not know it either.

**Fix.** The claim's record now holds its lease, which so outlasts a promotion. After a restore, [the judge of a backup's calls](3301-restored-pulled-call-times-out.md) ends the leases instead.
The lease has the value that release 0.6 computes, so the two agree during an upgrade.

That alone would lose the call if the move took longer than the lease. So a read-only home also takes back each leased at-most-once call that the archive has not let go. Its log shows that no worker can have such a call.

**Tests.** `PullTest.aRepeatOfAClaimGetsItsCallsFromAPromotedCluster` and `aPlannedMoveLosesNoClaimedCallHoweverLongItTakes`. The script that showed it passes.

**Cost.** Up to 18 bytes more for each claim, in the log and in its record.
