# 1361: A pause still decided a race of two steps

**Found by.** A model that wrote none of the code, on real nodes, in the fix for [947](947-two-branches-after-a-pause.md).

**How it showed.** Two branches each took two tuples. During a pause came a, b, b, a, and a won.

**Cause.** Only waits that were open at the load went by position.

**Fix.** All do, from a load or a wait for tuples until the run waits for none.

**Test.** `PausedRacesTest.soDoTheTuplesOfLaterWaits`. The simulation's races have one step.
