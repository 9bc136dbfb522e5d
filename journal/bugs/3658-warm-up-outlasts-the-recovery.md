# 3658. After a power cut, the warm-up ignored its limit and competed with the recovery

**Who found it.** An outside review, on real processes of release 0.6. It had first shown on 78 real machines, as bug 3420.

**How it showed.** Three nodes with one core each carried 400 purchases a second, and were all killed. The warm-up then took 56 to 58 s, and starts were refused for 62 s, against 27 s without it.

**Cause.** The script had no limit, and the practice's limit was applied only once the script had returned. Both began while the lanes still replayed their logs, and neither noticed real load.

**Fix.** The warm-up begins after the replay, and both parts end 25 s after the node's start at the latest. `WarmupWatch` ends it at once when a lane has had real work waiting for a second.
Only a node that leads nothing, in a cluster that is otherwise well, goes on: [a rolling restart was worse without the practice](../restarts-and-deaths.md#a-restarting-node-took-its-neighbours-cores).

**Wrong guesses.**

- We first asked only the lane's scheduler whether work waited. Starts wait at the door or for their home's answer, where the scheduler does not see them. The new test showed that.
- We then gave way only on a node that leads, or that sees others start. After a power cut nobody leads until all have replayed, so the warm-up still ran for ten seconds on real nodes.

**Rejected on paper.** The lowest priority for its threads would need no rule. But they load classes that the lanes need too, and a starved thread that holds such a lock stalls a lane.

**Tests.** `JitWarmupTest`, `WarmupTest.itEndsInTheMiddleOfABurstIfItMust` and `WarmupGivesWayTest`. No test had started a node with the warm-up under load. These use the new interfaces, so they cannot run on the old code.

**Cost.** A node whose warm-up gave way has not practised a failover, so its first one may be slower. One that shares its cores with busy nodes now stops at 25 s, where it took up to 28. [The figures](../recovery.md) are with the other changes.
