# 3258: After a harmless replay, a wait watches for one tuple too many

**Found by.** An outside review of release 0.6, on three real nodes.

**How it showed.** A delivery took any truck, and waited for a cooled one. It lost its first truck, which was cooled, and the replay found another. When a cooled truck came, the delivery slept on.

**Cause.** After a harmless replay the old run goes on. Its watch allowed for its own take of the truck that was gone, and so waited for a second cooled truck.

**The fix.** The bound of a watch counts only those staged takes whose tuples the wait's own read has seen. That needs nothing from the review, and so also holds after a load.

**Tests.** `WaitsAfterAReviewTest.aLostTupleDoesNotCountAgainstTheNextWait`.
