# 1644: A tuple from after the upgrade beat a timer from before it

**Found by.** A model that wrote none of the code, on real nodes.

**How it showed.** A paused workflow raced a take against a sleep, which ended under 5ddb48be. The tuple came after the upgrade, and won.

**Cause.** An answer or a timer without a position came after every tuple.

**Fix.** In a workflow that an earlier release began, it comes before every tuple that has a position. One whose position could not be fetched now gets the highest, so it is not taken for an old one.
Where both came under the earlier release, nothing has recorded their order.

**Test.** `RacingInputsTest.aTimerThatAnEarlierReleaseHasFiredPrecedesANewTuple`.

**Cost.** None.
