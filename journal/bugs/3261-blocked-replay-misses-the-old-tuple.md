# 3261: An approved order stays parked although all its matches are true again

**Found by.** An outside review of release 0.6, on three real nodes.

**How it showed.** An approved order's supplier was changed to one with no price, and changed back 3 s later. The order waited for ever, with no pause and no reason shown.

**Cause.** A blocked replay was parked with a watch on the tuple that it lacked, and on nothing else.

**The fix.** It also watches the replay's claims, and the return of the tuples that the run has lost. Its status has a `warning` that says which tuple was lost and what it waits for. It is still not paused, since stock that runs out after an approval is an everyday event.

**Tests.** `WaitsAfterAReviewTest.aBlockedReplayEndsWhenTheOldTupleIsBack`.
