# 1402: A later input passed a timeout

**Found by.** The simulation's dialogues, run [alone](../order-of-arrival.md#finding-rare-orders).

**How it showed.** A timed wait ran out, and a later message won the race against it. After a rewind, such an order also turned a timely tuple into a timeout, and paused the run.

**Cause.** A timeout takes two moves: the timer, and a last read. If a blocked branch had to read again between them, the next input went first.

**Fix.** The last read always comes next.

**Test.** `RacingInputsTest.aLaterMessageDoesNotPassTheLastReadOfATimeout`.

**Cost.** None.
