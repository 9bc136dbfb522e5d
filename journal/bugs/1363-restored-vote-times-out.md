# A restored vote that gets no answer is released unasked (open)

**Found by.** A model that tried to break [the fix of the pause](982-restored-pause-releases-a-vote.md), on real nodes.

**How it shows.** A backup has a vote in flight, which the old cluster then confirms. The restored one gets only 503, pauses as `no-vote`, and sends a release. After that resume and one as `restored`, it prepares under a new key: two debits.

**Cause.** The home releases any prepare that fails, and `Withholding.mayBeConfirmed` guards only pauses and appends.

**Why it is open.** Nothing was built, for lack of time. Pausing before the vote is sent again is not enough, since the resume takes the mark, and the vote can fail after it. The call must stay open through a `no-vote` pause, and go again under its key.

**Test.** `RestoredPreparesTest.aVoteThatGetsNoAnswerIsNotReleasedUnasked`, which is expected to fail. The service of the simulation's succession always answers.
