# 1403: Three equal tuples lose their order (fixed)

**Found by.** The project, when it built [the order of arrival](../order-of-arrival.md).

**How it shows.** During a pause, Ann bids once, Bob twice and Ann twice more, all alike. A race for two bids goes to Ann.

**Cause.** Equal tuples are one row with a count, and it keeps the positions of its first and its last put only.

**A fix.** None has been built. A position for each put would let a row of stock grow without bound, and any bound leaves the same bug at a higher count.

**What ended it.** Such a tuple came between its row's first and last put. If a rival input came in that span, the workflow is paused, since nothing shows which was first. Stock promises no order, and is exempt.

**Test.** The two tests of three equal tuples in `AmbiguousRepliesTest`.
