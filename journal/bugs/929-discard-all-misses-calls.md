# Discarding all pending calls left some, which were then sent

**Found by** a model that tested the operator's commands on a real node, and wrote none of the code.

**How it showed.** 9 to 15 of 3,000 payouts were left, and paid when their service came back.

**Cause.** The list follows the queue's order. A call whose attempt failed between two pages moved behind the cursor.

**Fix.** The command lists again until a list fits on one page, since each shard answers that from one state. After 20 passes it fails.
An index by a key that a call keeps would also mend `fermata calls`, which can still miss a moving call, but every after-commit call would pay for it.

**Test.** `RepairCommandsTest.discardingAllFindsACallThatMovedBehindTheCursor`. The simulation runs no commands.

**Cost.** One more list.
