# A rolling restart lost once calls that the bank had paid

**Found by** a model that read the manual for excused bugs, and then showed it on real nodes.

**How it showed.** A bank took 10 s for each transfer. During a restart by the manual it wired 18, and 7 of those workflows aborted as `LOST`.

**Cause.** A stopping node gave all its calls 4 s. The manual said so, and the test of rolling restarts had calls of half a second.

**Fix.** A stop waits for each once call until it ends, or until its home no longer wants it. A long stop needed three more things, and one notice serves them all: a stopping node tells the others so, ten times a second.

- Homes no longer choose it as a worker. It ignores wakes but answers pings, so a follower's share of the workflows would have stood still until it exited.
- Leaders no longer offer it the lead back.
- Nodes that stop at the same time stay until its answers are recorded. Otherwise the first two to finish would take the majority away.

A once call that is granted during the stop is handed back unsent. The supervisors' limits went from 30 or 40 s to 10 minutes.

A longer fixed wait was weighed. Any number loses the next slower call, and the operator has a bound already: the supervisor's.

**What is left.** A node whose homes have no majority gives up 20 s after its last response. So stopping nodes one after the other, with none started again, can still lose the last node's calls. Make the cluster read-only first.

**Test.** `CallsInCleanStopsTest`, on real lanes and replicas in virtual time. The simulation's restart never ran this step of a stop, and now does. Its checker no longer excuses a call that is lost near a clean stop.
Even so, 500 seeds miss the planted bug `stop-abandons-calls`, and we did not find out why. So that test is the guard.

**Cost.** A stop takes as long as its slowest once call. One without a timeout, to a service that never responds, holds it until the workflow is cancelled or the node is killed.
