# 4501. On crowded hosts, healthy nodes were set aside in turn

**Found by** `ChaosIT` with five replicas (seed 204211598635196), on a virtual machine that was busy with the whole suite. When we looked, it was losing 30 to 43% of its time to its host.

**How it showed.** The run gave up waiting for all nodes to be ready after a fault. In four minutes, nodes were set aside 15 times, and each of four nodes at least twice. They had lags of 24 to 119 ms while their peers had 1 to 5.
Each relapse doubles the time until a node is taken back, so in the end two of the five were always out. The run with three replicas, beside it, showed the same.

**Cause.** It is inferred, since the nodes do not log their steal, and one earlier sample showed none. A crowded host does not slow all threads evenly. It stops one core at a time, so at any moment some node is an outlier, and its median peer is well. That is no overload by the detector's rule either.

**Fix.** While most machines lose over 20% to their hosts, the tolerances of `lag`, `sync` and `round_trip` are eight times as large. The factor is the least power of two that covers the verdicts of those two runs. Twice the limits, as under overload, would have left about half of them.

**Test.** `OutlierDetectorTest.norAreThePausesOfHostsThatAreAllCrowded`. `ChaosIT` is unchanged.

**Cost.** On such hosts, a node that really is slower by less than about 160 ms keeps its leads. Nothing changes where at most half of the machines lose that much.
