# A restored vote that got no answer was released unasked

**Found by.** A model that tried to break [the fix of the pause](982-restored-pause-releases-a-vote.md), on real nodes.

**How it showed.** A backup has a vote in flight, which the old cluster then confirms. The restored one got only 503, paused as `no-vote`, and sent a release. After that resume and one as `restored`, it prepared under a new key: two debits.

**Cause.** The home released any prepare that failed. And the doubt was the workflow's, so it ended with the first resume.

**Fix.** The doubt is now each prepare's, and lasts until its service refuses it or an operator agrees to its release. Until then a timeout or a fault is no answer: the call is withheld, the workflow pauses as `restored`, and a resume sends the same key.
The same mistake was in three more places: a pause or a rewind after the resume, a commit that leaves a prepare unused, and a prepare that is first made after the resume, under the key that the old cluster used.

**What lost.** Pausing before the vote is sent again is not enough, since it can fail after the resume. The first version marked only the prepares that the backup has. It also acknowledged a 500 that an operator gave by hand, and did not record it.

**Tests.** `RestoredPreparesTest.aVoteThatGetsNoAnswerIsNotReleasedUnasked`, and in `RestoredDeedsTest` those from `aPrepareThatMayBeConfirmedKeepsItsKeyUntilItsServiceSaysYesOrNo` on. The simulation missed it because the service of its succession always answers.

**Cost.** A restored workflow can pause more than once, as for the loser of a race between prepares. Its program sees no timeout of a prepare, and what is prepared stays locked during the pause. Three new fields in format 10.
