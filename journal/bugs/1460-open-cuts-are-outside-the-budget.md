# What the archive holds in memory is outside the node's budget (open)

**Found by.** A model that read the code. No node has been seen to run out of memory for it.

**How it shows.** A cut keeps each command from its opening to its seal. That is a moment as a rule, but 5 s if another shard has no leader, and up to 64 MiB for each shard that a node leads.
Each of those shards also holds one span of about 2 MiB, and two pieces of 1 MiB while it writes an image.

**Cause.** These bounds are each shard's, and do not follow the heap.

**Why it is open.** Nothing was built. The ceilings of `MemoryBudget` leave no room, so another use must shrink. A backup's cut has the same tail, and fails if that is dropped three times, so a lower bound needs a run at the peak.

**Test.** `StalledArchiveTest.theLogThatAnOpenCutHoldsIsChargedToItsNode`, which is expected to fail.
