# 807: A reply at a wait's last moment went to the next question

**Found by.** A model that wrote none of the code found it, on real nodes.

**How it showed.** About a third of the replies that came within 30 ms of their deadline moved after a rewind.

**Cause.** A wait counted as timed out once its timer had fired, even if its last read found the tuple.

**Fix.** The [transcript](../transcript.md), which has the wrong guesses and the cost. The timer and the last read have a line each, so the read finds again what it had found.

**Test.** `LastMomentTest`.

**Why the simulation missed it.** Few signals come between a timer and its last read, and no rule saw a reply move to a later wait.
