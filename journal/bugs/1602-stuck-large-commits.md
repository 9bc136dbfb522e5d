# 1602. Large commits that waited for a dead shard shut out other large requests

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** With one shard down, 40 commits a second of 40 KB each needed it. For 35 s, nearly every request of that size got 429 or 503, though it needed only healthy shards.

**Cause.** Large requests share a few permits, so that their long steps leave the lane to others. One that only waited kept its permit until that lapsed, after 2 s.

**Fix.** While a shard is down, such a permit lapses after one probe of the lane. That covers every kind of wait: an attempt, a read, a check, or the announcement of a child.

**Test.** `StuckCommitsTest.largeTransactionsThatAreStuckKeepNoOtherLargeOneOut`. The simulation demands progress only after its faults.

**Cost.** During an outage, only a large request's first step is followed by a pause, so small requests may wait longer beside many large ones.
