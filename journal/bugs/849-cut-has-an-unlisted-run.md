# A cut had a consumer's run without the commit that listed it

**Found by.** A model that wrote none of the code, testing real nodes.

**How it showed.** With one slow link, 2 or 3 cuts in 100. The promoted cluster ran the orphan, the consumer started another run for the same tuple, and the order was charged under two keys.

**Cause.** A tail keeps all commands until one names a position above the cut. A child's start names one. A run's start did not, so a shard that was sealed late kept it.

**Fix.** `StartGuard` already reads the trigger's list. The start's command now names the position of that read.

**What else was tried.** On paper: keeping of a tail only the workflows that commit below the cut. But a commit below it can rest on a fact with no position, such as a run's abort, which would then be missing.

**Test.** `LogTailTest`. `LateShardTest.aCutHasNoRunWithoutTheCommitThatListedIt` was written for it too, but passes without the fix.

**Why the simulation missed it.** It promotes from one cut in each seed, and few cuts are sealed that late.

**Cost.** A position in each such command.
