# `restore --at TIME` had commits from after that time

**Found by.** A model that wrote none of the code, testing real nodes.

**How it showed.** One shard had no leader for 3 s. The restore had 37 commits that were first sent up to 2.5 s after the time.

**Cause.** A cut was dated by the shards' clocks at its opening, but got its position only when the last had answered.

**Fix.** The clocks come with the seals, and each is carried forward to the last seal by the cutter's monotonic clock. The median still outvotes a wrong clock.

**Test.** `LateShardTest.aCutIsDatedAfterAllThatItHas`.

**Why the simulation missed it.** It never restores by time.

**Cost.** None.
