# 1430. In a failover, consumers of two namespaces both act on one tuple

**Found by.** The model that fixed [1192](1192-consumers-of-two-namespaces.md), by reading.

**How it showed.** The leader of the definitions stalls between reading two namespaces. Meanwhile the later consumer is defined and pays, and the earlier one is defined. The old leader wakes, sees only the earlier one, and pays again.

**Cause.** Each namespace, and each page, was read at a snapshot of its own. Their order protected one direction only.

**Fix.** `Directory` reads all at one snapshot. Of two revisions the younger then always knows of the older, whichever lanes run them. Reading until two looks agree would cost twice the reads, and could miss one consumer twice.

**Test.** `GrantRacesTest.norDoTheyIfBothAreDefinedDuringAFailover`. Its first version passed without the fix: it stalled the node at the archive's request for a position, and not at the look's.

**Why the simulation missed it.** Its triggers are in one namespace.

**Cost.** None. A look fetches one position, where it fetched one for each namespace.
