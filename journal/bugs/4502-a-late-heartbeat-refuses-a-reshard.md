# 4502. A late heartbeat had a request for more shards refused

**Found by** `PostgresMirrorIT`, on a busy machine.

**How it showed.** With all three nodes up, the request for a sixth shard was refused: "A new shard needs 3 nodes that are up and take replicas, and there are 2." A node had been set aside as slow a second or two before.

**Cause.** A new shard's members must have been heard from within the last second, but a node counts as down only after 2.5 s. Between the two, and just after an election of the control group, the refusal was untrue. The logs do not say which of the two it was.

**Fix.** Such a request waits until enough nodes have been heard, or too many are down.

**Test.** `SplitTest.aHeartbeatThatIsLateRefusesNoShard`, which gets the same refusal without the fix.

**Cost.** Right after a node of three has died, the refusal comes up to 1.5 s later, or 2.5 s after an election.
