# A discard of failed calls gave up a pending notice

**Found by** a model that tested the operator's commands on a real node, and wrote none of the code.

**How it showed.** A workflow had a failed after-commit call, and an `onCancel` notice that was being retried. `fermata discard ID` gave up both.

**Cause.** The home discarded all. The command guarded against that by a count, which leaves out notices and can be out of date.

**Fix.** The request says that only failed calls are meant, and the home obeys. The guard is gone.

**Test.** `AfterCommitTest.aPendingCallIsNeitherResentNorDiscardedAsAFailedOne`. The simulation runs no commands.

**Cost.** `--key` for a pending call now needs `--pending`, as the manual always said.
