# 1004: A migration to the same code was refused for a timer

**Found by.** The simulation, in about one seed of 50. It was in no release.

**How it showed.** "The new code does not make the timer whose answer is recorded", for a rewound workflow that is restored at every wait.

**Cause.** A trial had begun to count ended timers as made, in a set that no checkpoint holds. The new program's trial takes a checkpoint and restores it, and so lost that set. The old program's does not.

**Fix.** The set outlasts that restoring. It costs nothing.

**Test.** `RepliesTest.aRunThatRepeatsATimerCanBeMigrated`.
