# 931. A deposed leader lists reservations that have ended

**Who found it.** A model that wrote none of the code, on a secured cluster.

**How it showed.** A shard's leader was frozen. A holder was cancelled, and another reserved the seat. The woken node listed the first.

**Cause.** Every other list asks a majority whether its leader still leads. This one was added to a switch whose other answers are checked later, as claims.

**Fix.** It waits for `confirm` too.

**Test.** `ListsAndPollsTest.aLeaderThatIsCutOffListsNoReservations`. The simulation does not judge lists of reservations.

**Cost.** One round trip for each page.
