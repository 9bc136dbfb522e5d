# 1365: After a rewind, a later tuple beat an earlier one

**Found by.** A model that wrote none of the code, on real nodes. The simulation's dialogues found the first half too.

**How it showed.** Two branches raced for tuples, which came during a restarted sleep. The first branch won, whichever had come first.

**Cause.** A run went by positions only if it had replayed an event, or had last waited for a tuple.

**Fix.** It does so after any load, rewind or wait.

**The second half.** Once a rewind had changed a question, the run never counted as having caught up, so tuples that piled up went in the order of their branches.
Using positions at once failed: a reply that was older than the replaced tuple came before its question, and paused harmless runs.
They now count from the moment at which the run first has nothing to do, since all that comes later is in its true order. Only a run that owes a deed still reads before it takes an answer.

**Test.** The simulation's check `REPLIES`, and `PausedRacesTest.soDoTuplesAfterAChangedQuestion`.

**Cost.** One flag in the transcript's head.
