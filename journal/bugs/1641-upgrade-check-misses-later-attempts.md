# `upgrade --check` passed consumers' attempts that were then paused

**Found by.** A model that wrote none of the code, on real nodes.

**How it showed.** The check passed 55 of 55, and 14 were paused as `conflict` or `already-sent`. It also listed workflows that had a vote open, which went on.

**Cause.** It only replayed, but the home judges an attempt by the deeds of those before it. And no vote is taken on trial, so an open one counted as no longer made.

**Fix.** It lists each attempt that an earlier release has started after others that sent deeds, and leaves votes out. It cannot know what an attempt will do, so it lists some that go on.

**Test.** `UpgradeObstaclesTest`. The simulation runs only one release.
