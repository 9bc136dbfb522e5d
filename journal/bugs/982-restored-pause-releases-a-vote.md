# The pause after a restore releases a vote that was confirmed

**Found by.** A model that wrote none of the code, on real nodes.

**How it showed.** A backup has a sale that waits for its ledger's vote. The old cluster confirms that. The restored one paused the sale, and sent a release. After the resume it prepared anew, under another key, and debited twice.

**Cause.** Every pause releases the workflow's votes, so that no row stays locked. The pause that guards against a second deed thus made one.

**Fix.** `Withholding.mayBeConfirmed` names the prepares that the other cluster may have confirmed, and no pause releases those. The same mistake was in two more places, which now pause first: an append that gives a prepare up, as after a rewind, and an abort while a prepare has no answer.
A prepare that times out [is still released unasked](1363-restored-vote-times-out.md).

**Test.** `RestoredDeedsTest.aVoteThatMayHaveBeenConfirmedOutlastsThePause`. The simulation lets a restored cluster overrule the old one's endings, since its operator resumes everything.

**Cost.** A vote that the old cluster never ended keeps its locks until the resume.
