# 1365: After a rewind, a later tuple beat an earlier one (partly open)

**Found by.** A model that wrote none of the code, on real nodes. The simulation's dialogues found the first half too.

**How it showed.** Two branches raced for tuples, which came during a restarted sleep. The first branch won, whichever had come first.

**Cause.** A run went by positions only if it had replayed an event, or had last waited for a tuple.

**Fix.** It does so after any load, rewind or wait.

**Still open.** Once a rewind has changed a question, the run never counts as having caught up, and tuples that pile up go in the order of their branches.
Using positions there was tried. A reply that was older than the replaced tuple then came before its question, and paused harmless runs.

**Test.** The simulation's check `REPLIES`, and `OpenRewindBugsTest.aPauseDecidesNoRaceAfterAChangedQuestion`.
