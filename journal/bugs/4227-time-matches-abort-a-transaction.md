# A transaction that matched on many times stalled its shard, or aborted

**Found by.** A tester of the fix for [times in clients' queries](3503-times-in-clients-queries.md), on real processes. No release had it.

**How it showed.** With 1,000 matches on times, a bystander waited 4 s. With 2,000 the transaction aborted as `too-costly`, where 3235b326 committed it in under a second.

**Cause.** That fix had turned each equality with a time into a range of one instant. Equalities are found by hash, while each range is tested against each changed tuple. The limit was known and listed as a cost, but nobody had timed it.

**Fix.** The match stays an equality, with the outline of the type that the time is written as. The tester's script then committed 4,000 in 0.8 s, and the bystander waited 0.2 s, in one run.

**Test.** `ComparisonCostTest.soIsOneThatLooksForEachOfItsTimes`. It was not run against the range.

**Cost.** An instant no longer matches a stored time that lacks its seconds or names a zone. That was so in 3235b326 too.
