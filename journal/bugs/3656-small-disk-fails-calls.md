# 3656. Calls failed for "no room" on a disk that had what the manual asks for

**Who found it.** An outside review, on real processes of release 0.6. Fourteen of 78 real machines, with disks of 8 GiB and two lanes, logged the same failure.

**How it showed.** Nodes had four lanes and 1,019 MiB free, and 700 workflows on one shard each made one slow call. 124 calls were not sent, their workflows timed out, and the log said that the healthy service kept failing.

**Cause.** Each lane had an equal part of the disk and of the sockets, but all calls of a shard leave from one lane. A call without room then ended like one whose connection had failed. Its home backed off, and counted that against the service.

**Fix.**

- `AnswerRoom` and `SocketBudget` count for the whole node.
- A call without room waits in a `RoomQueue`, as a call without a connection does. Each service has its own queue, and repeats go first.
- A call that times out while it waits for the node's room or sockets goes back to its home as stale. So does one that finds 100,000 others waiting. A stale call has no backoff, and is no failure of its service.
- A call that unblocks others has room of its own. Now that calls wait, it could otherwise wait for the very calls that wait for it.

**Options.** Handing a call back at once would let the home count it as held. But the home offers a stale call again at once, so each would write to the log in a loop.

**Test.** `RoomForCallsTest`, which now sends real calls from four lanes. Its earlier form only counted reservations, and failed as a known bug. The tests had missed the bug because every one of them had a single lane.

**A wrong guess.** We first let each lane publish its count of sockets whenever it asked for one. That was always one behind, and the new test caught it.

**Cost.** Each call takes a lock of the node twice, and each connection changes a shared counter twice. A service that hangs can now hold half of the node's sockets from one lane, where it held half of that lane's. Calls that wait for room do not yet count as held at their home.
