# 802: A call won the race that it had lost to a timeout

**Found by.** A generated test found it, and the case was then taken out of that test. A model that wrote none of the code showed it on real nodes.

**How it showed.** A quote that was shown as overdue was committed as timely, or the workflow was paused.

**Cause.** The timer started afresh, while the old answer was there at once.

**Fix.** The [transcript](../transcript.md), which has the wrong guesses and the cost. The answer waits behind the restarted timer.

**Test.** `RandomConversationsTest`, and `TIME_A_CALL` in `RandomListenersTest`.

**Why the simulation missed it.** It took a changed winner for a conflict that was allowed.
