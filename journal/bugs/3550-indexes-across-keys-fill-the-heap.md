# A reader filled the heap with indexes, and a restart did not help

**Found by.** A tester of a cluster that several teams share.

**How it showed.** About 1,400 look-ups across keys, with ten deeply nested fields each, ended two nodes. They ended again after each restart.

**Cause.** `SortedTuples` parsed the description of every index across keys when it was built, and kept them all: up to 8,192 on a shard, at up to 240 KB each. And a look-up with a small `limit` ended its page after a few keys, which passed for a long scan and earned an index.

**Fix.** Only the names stay in memory. Their descriptions are loaded on demand into a cache, which has an eighth of the replica's cache of channels and so follows the node's share `cached_tuples`. Nothing stored has changed, so a state that release 0.6 wrote opens in the same way.
A description is charged 16 times its stored size and not 4, also for the indexes of one key. A look-up goes on for a whole slice before its page ends, so it gets an index only where it has over 512 keys or tuples to examine.

**Not chosen.** A limit on the parts of a path would not have helped a cluster that has such indexes already.

**Not covered.** Only 1,024 names on a shard ever get an index across keys. That bound decides the result of logged commands, so changing it needs a new form of the command.

**Tests.** `ChannelMemoryTest.theIndexesAcrossKeysAreLoadedOnDemandAndLeaveTheirCache` and `SnapshotsTest.aLookUpGetsAnIndexOnlyIfItHasMuchToExamine`.

**Rerun.** The tester's script passed, with all 2,048 reads. I did not start a node on a folder that release 0.6 had filled in that way.

**Cost.** A write to an indexed name whose description has left the cache reads one more record.
