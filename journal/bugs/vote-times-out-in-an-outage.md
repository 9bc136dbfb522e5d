# A vote timed out while its home had no leader

**Found by.** Seed 1302 of the simulation, on commit a125333b.

**How it shows.** A participant refused one connection. Before the retry was due, its workflow's shard lost its majority, and needed 36 s to copy its state to two replicas. The first act of the new leader was to pause the workflow as `no-vote`,
with the text "treasury/book did not answer in time". The service had been asked once.

**Cause.** Shard time runs on while a shard has no leader, as it must for a program's timers. The default timeout of a vote was in that time too. It was renewed only for a vote that waits for its turn.

**The options.** The checker could have excused the pause, as it does after a long gap between an archive's cuts. But a fault may cost time and should not need an operator, and the text blamed the wrong party.
Stopping shard time in an outage would make every timer late by that outage.

**The fix.** In its first 30 s a leader adds to each expiry the time since which it has served. A vote without a timeout of its own then gets the whole default from that time on. A timeout that the program has set keeps its meaning.
The cost is that a dead service is noticed up to 30 s later after a change of leader.

**Test.** `BusyParticipantTest.aNewLeaderGivesAVoteItsWholeTimeout`.
