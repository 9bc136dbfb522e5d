# 1360: A rewind turned the clock back behind a new tuple

**Found by.** A model that wrote none of the code, on real nodes, in a fix for [1001](1001-needless-pauses.md) that was not yet released.

**How it showed.** A coupon was replaced by one that had run out. The rewound order compared it with a reading from three seconds earlier, and paid.

**Cause.** A run that would have been paused at its reply was given the earlier readings.

**Fix.** That fix is undone. Using earlier readings only where the old tuples would depart too was weighed, but a program can have both the loop and the coupon.

**Test.** `HarmlessRewindsTest.aNewTupleIsNeverSeenAtAnEarlierTime`.

**Why the simulation missed it.** No dialogue compares a tuple with the clock. It did find two other faults of that fix: a failed try left lines in the transcript, and in a sandbox the retry never ended.
