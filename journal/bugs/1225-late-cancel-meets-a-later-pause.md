# A late cancel acted on a later pause

**Found by** a model that tested the operator's commands, by reading.

**How it showed.** A try of `cancel --reason` was held up. The operator resumed the workflow, which later paused again for that reason. The old try then cancelled it.

**Cause.** Cancels had no [stamp](late-admin-requests.md), since nothing undoes one. But a condition can turn false and true again.

**Fix.** A cancel with a reason or a label has a stamp. A plain one has none, since it means the same at any time, and so still needs no control group.

**Test.** `LateRepairsTest.aLateCancelDoesNotActOnALaterPause`. The simulation's cancels have no conditions.

**Cost.** One more round trip for such a cancel.
