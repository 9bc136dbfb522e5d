# The upgrade of a cluster with an archive sent once calls again

**Found by.** A model that wrote none of the code, on real nodes. It came with [the fix of unsent once calls](1043-unsent-once-call-is-lost.md), and was never released.

**How it showed.** Six once calls were at a slow service when a node of 5ddb48be was killed. The new build sent all six again.

**Cause.** A once call counts as unsent if it was granted under the archive's present rule, and the log has no `LetGo`. The old release logged none. Its mark says nothing of when the rule began, which was read as "always".

**Fix.** Such a mark vouches for no call, and the rule begins with this release's first mark. The other time in a mark counts only from a cut that this release has noted.

**Test.** `MarkTimesTest`. The simulation runs only one release.
