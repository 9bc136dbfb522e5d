# A prepare from after the backup gets no ending (open)

**Found by.** A model that read the project's own record for stated limits.

**How it shows.** The old cluster prepares after its last backup, and is lost. The restored cluster never ends that prepare, so the service keeps its locks.

**Cause.** The backup has no trace of it. A promotion does not have this gap, since a prepare waits for a cut.

**No cluster that is restored from a backup can end it**, with the three requests that a participant takes.

1. *From a backup, it cannot name it.* Take two runs with the same backup. In the first a new workflow then prepares, under a key from a secret that was drawn after the backup. In the second nothing happens. The restored cluster has the same input in both, and an ending must carry that key.
2. *Even with its name, it cannot choose the ending.* A later part of an archive has the name, and so would a list from the service. Take two runs in which the old cluster is silent after the yes. In the first it was destroyed before it decided. In the second it is only cut off, has acknowledged the commit, and will confirm.
   `restore` fences nobody, and sees the same in both. A confirm is wrong in the first, since there is no commit. A release gives the second two endings.

So only whoever knows that the old cluster is gone, and what it told its clients, can end it. A command that lists such prepares for that person would need a fourth request in every participant.

**That is no proof for an archive**, as a second reader noted: that `restore` fences nobody is a choice. Once the old cluster is fenced, its later cuts name each prepare, and show whether a confirm can have left.
The fix left to try is to end them from there. A promotion does just that, but a restore to an earlier cut does not.

That holds only for [a standby](../backup-or-standby.md), since no prepare waits for a backup. It was not built. It needs a replay of the later log to find the open prepares, and a flag, because a drill must not fence.

**What an operator gets since release 0.7.** `restore --at` reads the rest of the archive, and lists each prepare from after its point whose ending no service has accepted (`LaterPrepares`). That needs no replay, since the log has each prepare and each answer.
It does not say which ending is right, for the reason above. `RestoredPreparesTest.theOperatorGetsThosePreparesUntilTheOldClusterHasEndedThem` tests the list.

**Test.** `RestoredPreparesTest.aPrepareFromAfterThatPointIsEnded`, which is expected to fail. The simulation demands such endings only after a promotion.

A second model has tried to refute this page's argument: [its verdict](../limits/second-reading.md).
