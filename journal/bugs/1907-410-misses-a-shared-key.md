# 1907. After a kill, a 410 did not withdraw a deed that waited for its turn

**Found by.** A model that wrote none of the code, on real processes.

**How it showed.** A booking's sender was killed, and the call timed out under a `--rate`. Its post got 410, and a later attempt committed on its key.

**Cause.** A call that closed while it waited, with no failed attempt, forgot the key that it shares with other attempts.

**Fix.** It keeps that key if it may have arrived.

**Test.** `ConsumerDeedsTest.norIsOneThatTimedOutInLineAfterItsSenderWasLost`.

**Cost.** Such a call keeps its intent, without the request.
