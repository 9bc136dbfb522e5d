# 985: A prepare that was slower the second time paused a harmless rewind

**Found by.** A model that wrote none of the code, on real nodes.

**How it showed.** A branch prepared, and was cancelled after a sleep. After a rewind its new prepare lost to that sleep, and the run was paused at an old message.

**Cause.** While a new call stood in for a skipped one, all timers were let through.

**Fix.** While old replies are left, timers and replies wait for such a prepare. Its own timeout bounds that.

**Test.** `HarmlessRewindsTest.aPrepareThatIsMadeAnewMayBeSlower`. No program of the simulation both prepares and listens.
