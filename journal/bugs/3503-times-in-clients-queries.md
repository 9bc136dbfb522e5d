# Clients' queries disagreed with the times (3503, 3504, and `match`)

**Found by.** An outside review found 3503 and 3504, and a trial of the product found the `match`.

**How it showed.** `Instant.MAX` sorted before all other times, in reads and in lists by a label. A tuple that was due at midnight was missing from `atMost` with that date. And JavaScript's `10:00:00.000Z` did not match a stored `10:00:00Z`.

**Cause.** A client names no types, so times are compared as texts in one spelling. Only times with an offset and a year of four digits got that spelling. A date was a mere prefix of its midnight, and an equality compared the text as it was written.

**Fix.** `Times.sortable` spells every date and time by its instant, for values and bounds alike, and both the range and the index use it. Midnight is spelled as its date. Years with a sign go under days that do not exist, before 0000 and after 9999.
`ClientQueries.comparingTimes` gives an equality with a time the outline of the type that it is written as, for reads, transactions and triggers. That is the same condition by which workflows compare times, so 3235b326 understands it.

**The roll.** Stored indexes hold the old bytes, old commands must keep their results, and a merge needs one order on all shards. So the new order has a number of its own, `UNTYPED_IN_UTC`, and is sent only once format 12 is on.
A read that is open at that moment ends in the old order, which its cursor's checksum reveals. The first read in the new order rebuilds the old index in its place.

| Option | Why not |
| --- | --- |
| Turn a date that is an upper bound into midnight | A text such as `2027-01-05 12:00` would then be at most the start of its day, and a stored date would still be below its own midnight. |
| Spell a date as its midnight, in full | `atLeast "2027-01-05"` would lose texts such as `2027-01-05-001`. |
| Change the old order in place | An index of 3235b326 could no longer delete its entries, and a node that merges would skip or repeat rows of old shards. |
| An outline that normalizes times at any depth | It would keep the equality's index, and reach into objects. But a transaction cannot wait for the format to be on. |

**A wrong guess.** Lists by a label seemed to need no switch, since their places are kept only in memory. But the node that merges computes the places again, so it could have sent an old shard the same cursor for ever. `Browse.in_utc` now says which order all use.

**Another wrong guess (4227).** An equality with a time was first turned into the range of that one instant, which finds every spelling. A tester then showed that a transaction with 1,000 such matches stalled its shard for 4 s, and that one with 2,000 aborted as too costly.
Equalities are found by hash, while each range is tested against each changed tuple. So it is an equality again, and finds fewer spellings. `ComparisonCostTest` has that transaction.

**Tests.** `OrderedReadsTest` compares orders and ranges with `Instant`'s own order, over random spellings and years, and goes through the switch with an open read and an old index. `ReadFirstTest` has the label, and `OrderedReadsIT` the transaction.
The earlier test had a list of values in their order, with no two that were equal, and no year with a sign.

**Cost.** A field that is matched by a time gets an index of its own, beside one that compares its text.

**What is left.** A `match` on an instant misses a stored time that lacks its seconds or names a zone, which `between` finds. A time inside an object or a list that is matched as a whole is still compared as text. A list by a label that is being paged at the switch may skip or repeat workflows whose label is a time that changes its place.
