# A pause claimed a workflow that had another pause

**Found by** a model that tested the operator's commands on a real node, and wrote none of the code.

**How it showed.** `fermata pause` said "Paused 1." for a workflow that was paused as `failed`. A later `retry --all` then sent its payment.

**Cause.** The command took any pause in the status for its own.

**Fix.** [The home says whether a request took effect](925-retry-denies-what-it-did.md). The command names the other pause, and fails.

**Test.** `RepairCommandsTest.aPauseFailsIfTheWorkflowHasAnother`. The simulation runs no commands.

**Cost.** None.
