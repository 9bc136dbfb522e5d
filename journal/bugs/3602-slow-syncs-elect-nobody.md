# With syncs of 2 s, a sound majority never elected a leader

**Found by.** An outside review, on real processes.

**How it showed.** Each sync took 2 s. After a leader's death its groups had no leader for as long as the disks stayed slow.

**Cause.** The election timeout doubled four times at most, to under 3.2 s. A vote takes two syncs in a row, and each may wait behind another.

**Fix.** It doubles until it is four times as long as a write that counts as hung. Deriving it from the candidate's own syncs would miss the case in which only the voter's disk is slow.

**Test.** `SlowSyncsTest.aMajorityWithVerySlowDisksElectsALeader`. That class had tried syncs of at most 80 ms. With syncs of 1 to 2.4 s, the next commit now comes 8 to 21 s after the death, in virtual time.

On real nodes with syncs of 2 s, commits went on after 30 s. The test first passed without the fix, since simulated syncs vary and overlap, so it now has syncs of 3.3 s.

**Cost.** After more than four failed terms in a row, a candidate waits about as long again as it has already tried, and at most 40 s.
