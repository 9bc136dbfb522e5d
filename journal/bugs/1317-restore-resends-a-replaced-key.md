# 1317. A restore sent a keyed deed that the old cluster had since made under another key

**Who found it.** The simulation's `ONE_DEED`, in seed 173.

**How it showed.** A backup has a consumer's run with its charge out under one key. Later the old cluster charged that tuple in a new run, under a second key.
The restored cluster sent the first key again with no pause, and the till counted a second charge.

**Cause.** A keyed call that was open in a backup was sent again, since its key makes a repeat harmless. That holds only if the key has acted.
If it was refused, as with a 429, the old cluster is free to make the deed anew.

**Fix.** Such a deed is withheld until the resume, like one that had not left. That resume does not renew its key's lifetime. A promotion needs this only for waived services, since any other second key waits for a cut.

**Tests.** `RestoredDeedsTest.aDeedThatHadLeftIsLostOrRepeatedUnderItsKeyOnceResumed` and `suchADeedDoesNotTimeOutInThePauseButItsKeyAges`. The simulation saw it only after a refusal at the right moment. Its succession now fails on any deed or prepare that a restored workflow sends unasked.

**Cost.** More workflows pause after a restore: those whose last deed was in flight.
