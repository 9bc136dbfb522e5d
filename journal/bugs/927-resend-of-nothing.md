# A resend reported success when it had resent nothing

**Found by** a model that tested the operator's commands on a real node, and wrote none of the code.

**How it showed.** The workflow's only call was pending, behind a `Retry-After`.

**Cause.** The home counted a pending call as found, and then ignored it.

**Fix.** A resend means only failed calls, and gets 404 without one.

**Test.** `AfterCommitTest.aPendingCallIsNeitherResentNorDiscardedAsAFailedOne`. The simulation does not judge that answer.

**Cost.** None.
