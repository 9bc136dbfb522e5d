# 1282: Several rewinds can pause a listener needlessly (open)

**Found by.** `RandomListenersTest`, in 3 of its 180 seeds, after the check of the order of questions was added.

**How it shows.** A workflow replies to messages at several waits on one mailbox. It is rewound several times, and migrated in between. No run differs from another, yet it is paused as `conflict` at a message. Nothing wrong commits.

**Cause.** Known only in part. In all three seeds `Transcript.begins` marks the run as misplaced: a wait begins on the mailbox of an owed wait, after other outputs than that one had, while no call or report is lacking.
Probably it is an earlier wait on that mailbox, and what is still to come is a reply, which `lacksNothing` does not count. All three programs race a sleeper against the mailbox. Whether it takes the migrations is not known.

**A fix.** None has been tried. The mark keeps replies from added questions, so loosening it needs long runs.

**Test.** `RandomListenersTest.knownBugSeveralRewindsCanPauseItNeedlessly`, with the seeds 7, 107 and 150.
