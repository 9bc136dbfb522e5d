# 1600. A child committed twice if its start was repeated after the retention

**Found by** a model that wrote none of the code, on real nodes.

**How it showed.** A client started the id that `startAfterCommit` had returned, after the outcome was purged. It got 202, and the child's tuple had two copies.

**Cause.** Only ids that users had chosen were kept, since the cluster never repeats its own. But users learn those too.

**Fix.** The ids of children and of triggers' runs are kept as well.

**Test.** `UsedIdsTest.theIdThatAChildWasGivenStartsNothingEither`. The simulation repeated only its clients' ids, and now demands 410 for every purged one.

**Cost.** About 42 bytes for good for each child, and its id's length and 10 for each run.
