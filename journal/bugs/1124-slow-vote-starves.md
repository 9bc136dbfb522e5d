# 1124: A vote that is slower than its tuple starves (open)

**Found by.** A model that reviewed the participants.

**How it shows.** A vote's request follows a tuple that changes before each answer. After 98 rounds the workflow has neither ended nor been paused.

**Cause.** Nothing holds the tuple during a vote, so each yes is for a request that is out of date.

**Why it is not fixed.** It is [803](803-read-then-sleep.md), with a vote for the sleep. Holding the tuples during a vote would let a shard wait for a service that waits for another workflow's commit, which is a deadlock.
A pause after so many lost votes would also stop the last of many contenders for one counter, who do all commit. It shows as `starving`, and ends at the limit on prepares. Nothing was built.

A second model weighed keeping the contender's exclusive turn through its vote, since a turn lapses. But a younger workflow may hold the service's row, and its commit would wait for that turn.
A crowd on one counter and one row would then commit once for each lapse, up to 30 s apart, and plain writers would wait for an outside service. Letting those with a yes pass brings the starving back. That was not built either.

**Test.** `OpenStallsTest.aVoteThatIsSlowerThanItsTupleEndsOrIsPaused`.

A second model has tried to refute this page's argument: [its verdict](../limits/second-reading.md).
