# 811: A late tuple went to a wait whose deadline was a race

**Found by.** A model that wrote none of the code found it, on real nodes.

**How it showed.** With `first(1)`, a choice against a sleeper, or a cancelled listener, the yes to the second question went to the first.

**Cause.** Only a match's own timer counted as a timeout.

**Fix.** The [transcript](../transcript.md), which has the wrong guesses and the cost. No wait reads before its turn, however its deadline is written.

**Test.** `RandomConversationsTest`, with `FIRST`, `CHOICE` and `LISTENER`.

**Why the simulation missed it.** Its deadlines were all timeouts of the wait itself.
