# A split, or a lower limit, sent a service more calls than its limit

**Found by.** A tester, on real processes. It is fixed in part.

**How it showed.** A bank with a limit of 8 had 14 calls at once after four shards became five, and 13 after a deploy lowered the limit to 7. With a limit of 60 it had up to 80 after two shards became three.

**Cause.** There are two. Once a limit is too low to share, the control group's leader hands out its places, by the homes' reports. Right after the change it had no reports, and took that for no calls.
And where the limit is shared, a split gives every shard a new share at once. The two halves fill theirs while the others still have their larger old shares in flight.

**Fix of the first.** After such a change, and after any split under a low limit, `PermitDesk` gives no place until every home has reported under the new view, or for the 5 s that a report lasts. Always waiting the 5 s stalled a service that had just got its limit, as `PullTest` showed.

**The second is open,** and so is its mirror image, a deploy that raises a low limit to one that is shared. Halving the parent's share is not enough, since its calls do not move in halves, and a share can then fall below the two places that a shard needs.
A right fix has the view say when shares are changing, and sends all calls through the desk until every home is within its share. There was no time to build that.

**Test.** Three cases of `ServiceLimitsTest` failed without the fix. `norOneThatChangesTheShares` is marked as a known bug.

**Cost.** After such a change, calls to that service wait for up to 5 s if some shard has no calls to it.
