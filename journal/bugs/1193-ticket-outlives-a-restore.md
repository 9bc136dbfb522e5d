# A ticket whose release a restore lost stays for up to 30 days

**Found by.** A model that read the project's own record for stated limits.

**How it showed.** A workflow has ended in the restored cluster, or is absent there, and its copies stay reserved. No command frees them.

**Cause.** Grants and releases have no positions. A cut can have a release as delivered at the home and lack it at the ticket's shard, or have a grant that the home never asked for.

**Fix.** In a restored cluster, `StrayTickets` goes through each shard's tickets, and ends those whose workflow has ended or is absent. It rests twenty times as long as a pass took.
Ending a ticket that a running workflow does not know would be wrong, since that may be about to ask for the same one.

**Test.** `RestoredDeedsTest.aTicketThatNoWorkflowWillReleaseIsFreed`. The simulation excused such tickets, and no longer does.

**Cost.** A restored cluster asks for some statuses in the background for as long as it has reservations.
