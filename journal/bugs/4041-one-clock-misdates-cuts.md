# One wrong clock deleted an archive's history, or made `restore --at` return later commits

**Found by.** A tester, on real processes with libfaketime.

**How it showed.** The clock of a node that led the only shard was a year ahead for 5 s, and the retention gave up every earlier recovery point. With a clock an hour behind on a node that led half of the shards, `restore --at T` returned a put from after T.

**Cause.** A cut was dated by the median clock of the shards' leaders, so a node voted once for each shard that it led, and a follower never. The retention counted back from the latest cut's date. No test looked at a date while a clock was wrong.

**Fix.** The two uses need opposite guarantees: a date must never be early, and the time from which the retention counts must never be ahead. So `AgreedClock`, which asks the control group's voters, now gives both bounds. The retention counts from the lower one.
`CutClock` dates cuts and images. It starts at the upper bound, runs with the monotonic clock, and is kept between the two. An answer repeats the time of its question, so that a slow packet widens the bounds and does not shift them.
An image whose date lies further ahead than the retention is replaced, like one that is too old.

Dating by the lower bound alone, as first suggested, is early while one node is down and another is slow. Dating by the upper bound alone would follow a jump ahead in the same state. The monotonic clock carries a leader through both.

**What is left.** If shard 0 gets a new leader while one of three nodes is down and another's clock is ahead, nothing says which clock is right. Cuts are then dated ahead. None is lost, and `--at` returns no later commit, but with a time it may choose an earlier point than it could.
A cluster of one node has only its own clock.

**Test.** `ArchiveClocksTest`. Four of its six cases failed without the fix. The other two, with a clock ahead and a node down, guard against a retention that counts from the upper bound.

**Cost.** One small question to each other voter for each try at a cut. No cut waits for the answers, except a new leader's first.
