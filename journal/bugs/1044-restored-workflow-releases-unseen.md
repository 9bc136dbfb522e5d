# A restored workflow released a prepare that the old cluster may have confirmed

**Found by.** A model that read the project's own record for stated limits.

**How it showed.** A workflow held a yes at the backup. After the restore it aborted, and sent the release with no pause. Only a service's 409 showed that the old cluster had committed it.

**Cause.** A restored workflow paused before a confirm, and not before a release.

**Fix.** It also pauses before an abort of its own while a yes stands. An operator's cancel still releases at once, and so does a branch that gives up its prepare.

**Test.** `RestoredPreparesTest.aWorkflowPausesBeforeItReleasesWhatMayHaveBeenConfirmed`.

**Why the simulation missed it.** It allows the two clusters to disagree after a restore.

**Cost.** One more pause.
