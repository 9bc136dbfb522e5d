# A peek sees two commits in the opposite order from a snapshot

**Found by.** A tester who checked a record of requests against the promises. An outside review had seen it once, and could not repeat it.

**How it showed.** One link lost its packets for 0.15 s, which delayed the prepare of a commit T. A commit U on another shard was acknowledged meanwhile. A workflow then peeked and saw U without T. But T was ordered before U, and a snapshot saw T without U. That happened in 24 of 24 rounds.

**Cause.** A commit fetches its position while it prepares, and keeps it if that is above every read of its channels. A peek has no position, and so left no trace in the timestamp cache.

**Fix.** `TimestampCache.readNow` marks the channel as unknown when the peek arrives, and fetches a position for it. Until that has come, a commit to the channel fetches its position after its votes.

Reading the fix showed a second case. A page also shows commits that were applied while it waited, and a hold that is still open may be ordered before them. So a peek could find a channel empty that never was. `SpaceLeader.findLinearizably` reads such a page again.

| Option | Why not |
| --- | --- |
| The worker fetches a position before each peek | One more round trip for each peek, and a new field that 0.6 would ignore. |
| Recording the channel's own latest entry | U is on another shard. |
| Waiting until no hold overlaps | A peek at a busy counter would never end. |

**Tests.** `TimestampCacheTest.aLinearizableFindIsOrderedAfterEveryEarlierPosition`, `aCommitFetchesItsOwnPositionUntilEachReadOfThePresentHasOne` and `DecidedHoldsTest.aLinearizableFindSeesNoGapBetweenTwoCommits`.

**Cost.** A shard has one more request for a position in flight while peeks arrive. A commit that is prepared within a round trip after a peek at one of its channels takes one more round trip. The standard purchase makes no peek.

**A suspicion that was wrong.** We had noted that `peekFirst` on one key could return a tuple that was never the first. There is no such call: `peekFirst` takes only a query of every key, and `peek` takes no order.
`peekFirst` always reads a snapshot, which `PeeksTest.anOrderedPeekReadsASnapshot` now demands.

**Left,** by reading: the shard reads a page again only if it is empty. A peek whose pattern the worker has to filter, or that passes over malformed tuples, can find nothing on a page that has other rows. That absence can still be torn. Serving peeks from a snapshot would end that, and would replace both parts of this fix.
