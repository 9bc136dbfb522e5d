# What the archive holds in memory is outside the node's budget

**Found by.** A model that read the code. No node has been seen to run out of memory for it.

**How it shows.** A cut keeps each command from its opening to its seal. That is a moment as a rule, but 5 s if another shard has no leader, and up to 64 MiB for each shard that a node leads.
Each of those shards also holds one span of about 2 MiB, and two pieces of 1 MiB while it writes an image.

**Cause.** These bounds are each shard's, and do not follow the heap.

**Fix.** The tails of all open cuts on a node are charged to `open_cuts`, by their serialized size, and a cut that passes the share is given up. That replaces the bound of 64 MiB for each shard.
The share is 4% of the heap, which is 64 MB of the usual 1.6 GB. The sum of the ceilings rose from 80 to 84%, since these bytes were in the remaining fifth before.

**Not covered.** The span and the two pieces that a shard holds while it writes are still bounded only for each shard. The new bound has not been run at the peak.

**Test.** `StalledArchiveTest.theLogThatAnOpenCutHoldsIsChargedToItsNode`.
