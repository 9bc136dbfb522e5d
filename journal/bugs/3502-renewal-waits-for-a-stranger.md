# A timely renewal waited for a stranger's commit, and lost its copies

**Found by.** An outside review, on five nodes of which two froze.

**How it showed.** An item was sold out, and one buyer's commit was in doubt. Another workflow's renewal was put off until its reservation had run out, and a rival got the unit.

**Cause.** `Tickets.apply` looked for room even for a ticket that added no copies. A held take under a ticket counts twice there, so the least number of free copies was below zero, and the verdict was `BUSY` for as long as the hold lasted.

**Fix.** A row that adds no copies needs no room. That also holds for cuts, and for a sum that adds nothing.

The same command now has another verdict, and the log of 3235b326 must keep its results. So the leader marks the commands that it logs with `keeps_own_copies`.
The mark is on the command and not in the request, since an old leader logs a request whole, with the fields that it does not know. Until a shard has switched to the new release, it keeps the old behaviour.

**Tests.** `TicketsTest.copiesThatAWorkflowHasNeverWaitForAStrangersCommit`, and `aCommandOfFormat11KeepsItsResult`.

**Cost.** None.
