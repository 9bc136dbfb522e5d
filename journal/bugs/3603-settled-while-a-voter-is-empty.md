# `/health/settled` said 200 while a voter was empty

**Found by.** An outside review, on real processes.

**How it showed.** A blank node was still waiting for its copy of one shard. The other two nodes said that the cluster had settled, and stopping one of them took that shard down.

**Cause.** The probe went by whether nodes are up, warm and lead what they should. Nothing told other nodes about a replica that cannot count.

**Fix.** A node's heartbeats say whether one of its voting replicas is unproven or needs a copy. The view carries that, and it counts as unrest on every node.
While the control group is still led by release 0.6, the view lacks it, and only that node's own probe says so.

**Test.** `SettlingTest.noNodeSaysSettledWhileAVoterIsEmpty`.

**Cost.** Up to two more versions of the view when a node reboots or is refilled.
