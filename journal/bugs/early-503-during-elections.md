# A node answered 503 after a second, though it heard a majority

**How it showed.** The whole suite ran on two cores at `7c7bf97b`, in 88 minutes. One test of 3,938 failed: a start in `RunawayIT` got 503. It failed the same way in three runs on six crowded cores.

**Cause.** Runaway programs blocked the only lane of one node after another, for about a second each. A node gave a request up once it had found no leader for a second
while *any* replica was silent. That rule is there so that a client of a node that is cut off tries another. But a node that hears a majority is not cut off, and no other would do better.

**Fix.** It gives up early only if it hears no majority of the group. Otherwise the request keeps its ten seconds.

**Test.** `RunawayIT`, unchanged, then passed on two cores, in one run. There is no test in virtual time.

**Cost.** A node that hears a majority, but cannot reach the leader even through it, answers 503 after ten seconds, and not after one.
