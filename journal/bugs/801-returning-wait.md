# 801: A wait that one run left out got a later reply

**Found by.** The simulation found it, in five seeds that had been put down to its checker. A model that wrote none of the code showed it on real nodes.

**How it showed.** "Insurance?" timed out. A second run left that wait out, and took the yes to "confirm?". A third run gave the yes to the insurance.

**Cause.** The take was noted with the timeouts of the run in between, which had none.

**Fix.** The [transcript](../transcript.md), which has the wrong guesses and the cost. Lines that a run has not repeated stay. The run in between is paused at the reply, and one that has the wait again times out again.

**Test.** `RepliesTest.aWaitThatOneRunHasLeftOutTimesOutAgain`. The first script waited for the run in between to take the yes, and so has no verdict now.
That run has dropped a call, which may have named the price that the yes is for, so its pause is right. The test goes on to the third run, and demands the commit, where the script allowed a pause.

**Why the simulation missed it.** It did not miss it. It needs two rewinds of one shape, so few seeds fail.
