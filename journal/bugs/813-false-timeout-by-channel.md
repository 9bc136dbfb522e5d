# 813: A false timeout that was told through a channel sent its deed

**Found by.** The journal had it as a doubt. A model that wrote none of the code showed it on real nodes.

**How it showed.** A run with fewer polls passed over its reply, and another branch sent "you never replied".

**Cause.** Only the branch that had timed out, and those that joined it, were held back.

**Fix.** The [transcript](../transcript.md), which has the wrong guesses and the cost. While a reply has not found its wait, no branch sends a new deed. An abort after such a timeout had the same fault, and is held back too.

**Test.** `RepliesTest.nothingTellsOfATimeoutThatOnlyFewerPollsHaveMade`.

**Why the simulation missed it.** No deed of its programs told of a timeout on the space.
