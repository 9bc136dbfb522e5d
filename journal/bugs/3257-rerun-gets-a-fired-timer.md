# 3257: A rerun gets a timer that has already fired

**Found by.** An outside review of release 0.6, on three real nodes.

**How it showed.** A watchdog read "down" and slept for 8 s. The state went to "up" and back to "down", and the alarm was committed after 0.2 s.

**Cause.** A timer is reused by any run with the same past, and an equal tuple gave the same past.

**The fix.** That of [3256](3256-rerun-reads-an-old-clock.md).

**Tests.** `FreshTimesTest.aGracePeriodBeginsAgainWhenAnEqualTupleComesBack`.
