# A once call that waited for a cut was lost with its node

**Found by.** A model that read the project's own record for stated limits.

**How it showed.** While the store was away, a restart made every waiting once call `lost`, though none had left.

**Cause.** The log said who had the call, and not whether the home had let it go.

**Fix.** `DeedGate` logs a `LetGo` before it answers. A once call that needs a cut, was granted under the present rule, and has no `LetGo`, goes back into the queue when its sender is lost. A promoted cluster has no rule that old, so there it is still lost: its `LetGo` may lie after the last cut.

**What else was tried.** One time for the whole shard, raised with each written cut. It needed no entry for each workflow. But the first cut after the outage raised it before the dead sender was noticed, and the test failed.

**Test.** `FenceTest.aOnceCallWhoseNodeDiesWhileItWaitsForACutIsSentLater`, and `oneThatHasLeftIsNot` for the other side.

**Why the simulation missed it.** It allows any once call to be lost with its sender.

**Cost.** With an archive, one more log entry and one more replicated write before each workflow's once deeds.
