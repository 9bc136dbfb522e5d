# 3255: A late answer wins in a rerun if the timer has another length

**Found by.** An outside review of release 0.6, on three real nodes.

**How it showed.** A tender used the manual's recipe for a firm deadline. A bid came 3 s late, the lot was renamed, and the rerun committed the bid as on time.

**Cause.** A timer's key includes its length, and an old answer was held back only behind a timer of the same key.

**The fix.** Each timer has a *slot*: its branch, and how many timers that had begun. A new timer in a slot takes the old one's place in its races, whatever its length.

**Tests.** `FreshTimesTest.anAnswerThatMissedAFirmDeadlineIsStillLateInARerun`. The planted bug `home-forgets-timer-slots`.

**Cost.** Eleven bytes for each stored timer. A timer that release 0.6 began has no slot until its workflow is next replayed over it.

**Wrong guesses.** The first form passed the script and was still wrong: the home did not store the slot, so it was lost whenever the workflow was read back from the store. The test now has a failover.
