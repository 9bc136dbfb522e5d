# 1122: A pause that the cluster had made used up a deadline

**Found by.** A model that read the project's journal and manual.

**How it showed.** A request for approval raced a deadline of a day. The workflow was paused as `conflict` for two days, before it had asked. After the waiver the deadline won.

**Cause.** A timer was a deadline at the home, which knew no pauses.

**Fix.** `Stopwatch` stops the timers for the length of such a pause, but only if nothing from outside races them: no call is out, no branch listens, and no message comes. Nor may the workflow have read the clock, since its timer may then stand for a time of day.

**What lost.** Stopping all timers. An offer that is open for a day would be accepted on the third, and inputs would not keep their order. So a deadline that somebody could still meet runs on.

**Cost.** A plain sleep ends later by the length of the pause. Two fields in the record.

**Test.** `OpenStallsTest.aPauseThatTheClusterHasMadeUsesUpNoDeadline`, and `PausedRacesTest`. The simulation judges no timer as late.
