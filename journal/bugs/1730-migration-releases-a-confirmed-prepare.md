# 1730. A migration released a prepare that the old cluster may have confirmed

**Found by.** A model that wrote none of the code, by reading.

**How it showed.** In a test, a restored workflow with an open prepare moved to code with another request. The prepare was released, and no pause said so.

**Cause.** A migration closed each open call that the new code lacks.

**Fix.** Such a prepare stays open, as after a rewind. The new run then pauses before it releases it.

**Test.** `RestoredDeedsTest.oneThatTheNewCodeChangesIsReleasedOnlyAfterAPauseThatSaysSo`. We guessed that votes had the same bug, but their cases passed without the fix.

**Cost.** One more pause. With `--allow-repeats`, a change of `acceptedIsAnswer()` still makes a sent call again, as its refusal says.
