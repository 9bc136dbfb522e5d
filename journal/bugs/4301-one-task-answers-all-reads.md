# 4301. One task answered all the reads of a confirmation

**Found by** the simulation's check `BOUNDS`, in seed 500000000060, where sixty clients poll for a status. Later changes have shifted that seed, and it passed again before this fix.

**Cause.** `ReadIndexQueue` ran every waiter that a round of pings had confirmed. Each may load a workflow from the store, and nothing bounds their number but the number of clients.

**Fix.** A task runs at most 32, and the rest follow in later tasks, in order. That holds for every caller of `Log.confirm`, and not only for status requests. A later answer is as linearizable as an earlier one.

**Test.** `PipelineTest.theReadsOfOneConfirmationAreAnsweredInOrderAndInSlices`.

**Cost.** Two more tasks for each 32 reads of one confirmation, in the same turn of the lane unless that is over. No packet is added.
