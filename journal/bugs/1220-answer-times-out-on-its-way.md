# A call timed out while its sender held the answer

**Found by** a model that read this journal for bugs which had been accepted as [costs](answers-fill-the-disk.md).

**How it showed.** A service answered in time. The answer waited at its sender, for memory or for a way to the home, and the program was told `TIMED_OUT`. Five seconds later the transport threw the answer away.

**Cause.** The home's timer knew only of answers in its own lane's queue.

**Fix.** A node lists the answers that it holds, from their last byte until their home has recorded them. Before a home times out a call that is being sent, it asks the sender, which says nothing while it holds one. The command names the time up to which it has asked.
A sender that is gone loses its calls as before, which ends the asking.

| Option | Why not |
| --- | --- |
| The sender tells the home when an answer waits | A new leader could fire its timers before it is told. |
| The sender times the call out | Its clock begins with each attempt, and a rewind can change the timeout. |

**Tests.** `OverdueAnswersTest`, and `HttpCallTransportTest.largeAnswersWaitUntilEarlierOnesAreLoggedAndSmallOnesDoNot`. The simulation has no gate for answers, and a fault excuses a timeout there.

**Cost.** A timeout is late by a round trip if another node sends the call. A sender that dies at the deadline makes a once call `LOST` in place of `TIMED_OUT`. Each answer costs two hashes, and four changes of a shared map.
