# A long outage of the archive's store once left a shard with no leader (not seen again)

**Found by.** One run of [`outage.py`](../experiments/archive/outage.py), which shared three cores with a simulation. In its last sample no node reported leading the shard.

**What two more runs showed.** Each froze the store for 160 s, with three nodes, the store and the load on four cores, and no JIT warm-up. Every sample during the outage had a leader.
Once the store was back, 17,000 purchases and a log of some 500 MiB came due together, and one or two samples had none. The second run kept its logs: nodes were silent for 0.15 to 1.8 s, and each silence led to an election.
Cuts went on after 33 s, and after 81 s in the run that shared its cores with builds.

**Cause.** Probably the same: a sample that fell between two leaders on full cores. Since [the lease](../archive-lease.md), that load stops 30 s into an outage. Whether the silences were lack of CPU or garbage collection was not measured.

**Fix.** None.

**Test.** `StalledArchiveTest.aLongOutageOfTheStoreCostsNoShardItsLeader`, in virtual time. It has never failed.
