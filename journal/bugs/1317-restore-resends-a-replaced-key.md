# 1317. A restore sends a keyed deed that the old cluster has since made under another key

**It is open.** No fix has been tried.

**Who found it.** The simulation's `ONE_DEED`, in seed 173. It has not been shown on real nodes.

**How it showed.** A backup has a consumer's run with its charge out under one key. Later the old cluster charged that tuple in a new run, under a second key.
The restored cluster sent the first key again with no pause, and the till counted a second charge.

**Cause, from the trace.** A keyed call that is open in a backup is sent again, since its key makes a repeat harmless. That holds only if the key has acted.
If it was refused, as with a 429, the old cluster is free to make the deed anew.

**A fix to try.** Hold a restored workflow's open keyed deeds too, until it is resumed.

**Test.** `OpenSeedsTest.aRestoreSendsNoKeyedDeedThatTheOldClusterMadeUnderAnotherKey` is expected to fail.
