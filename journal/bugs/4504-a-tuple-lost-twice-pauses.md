# 4504. A workflow that lost its tuple twice was paused, where it should wait

**Found by** the simulation, in seed 485 of bf0878371. Release 0.6 has the same rule, and its known issues named the case.

**How it showed.** An applicant took a permit, made its calls, lost the permit to a rival, and was rerun with another. A service then posted an answer, and a rival took that permit too. The applicant was paused as a conflict. Had it lost only one, it would have waited for the next.

**Cause.** The second permit was put after the first run's calls, so it counts as a reply. A replay never waited for a lost reply, since that may never come again.

**Fix.** A match that precedes all outputs of its own run waits for another tuple, as it does in a first run. Waiting commits nothing, and the next tuple is judged as before.

**Test.** `LostTwiceTest`, which fails without the fix. It also demands that a dearer tuple still pauses the workflow.
Its first form passed on the old code too: a finding names its question by a count of events, and zero means none, so the very first event of a rerun is never dated as a reply. We have not looked into whether that can do harm.

**What we did not do.** The simulation could have excused the pause, since the known issues named it. That would have made the checker blind to others like it.

**Cost.** Such a workflow now waits with a warning, and is not paused, if no tuple ever comes.
