# Discarding all pending calls left some, which were then sent

**Found by** a model that tested the operator's commands on a real node, and wrote none of the code.

**How it showed.** 9 to 15 of 3,000 payouts were left, and paid when their service came back.

**Cause.** The list follows the queue's order. A call whose attempt failed between two pages moved behind the cursor.

**Fix.** At first the command listed again until a list fitted on one page. [The list itself](1224-list-of-calls-misses-one.md) now misses none, and that loop is gone.

**Test.** `LateRepairsTest`. The simulation runs no commands.

**Cost.** None.
