# 3256: A rerun that has waited for its tuple reads the first run's clock

**Found by.** An outside review of release 0.6, on three real nodes. A trial found it too, as 3000.

**How it showed.** An order took a lamp, lost it to a rival, and waited for a delivery that came after its deadline. `now()` then gave the reading from before that wait, and the order committed. A sleep after the take ended at once. A wrong guess did the same with no rival.

**Cause.** Readings and timers are kept by the branch's past, which was a hash of the values that it had got. All copies of stock are equal, so the new lamp gave the old past.

**The fix.** A channel gets a new number when a match on it turns false, or a rerun has to wait on it. The finding records it, and the past includes it. See [the rules of time and outputs](../times-outputs-and-guesses.md). A workflow that release 0.6 has run gets a new number for all channels, since that release did not say which matches it was making again.

**Tests.** `FreshTimesTest`, on each kind of worker. The planted bug `equal-tuple-keeps-its-times`.

**Cost.** A call with side effects whose request holds a reading from after the match now pauses its rerun even if the new tuple is equal.
