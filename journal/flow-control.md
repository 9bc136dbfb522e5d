# Flow control between nodes

**The problem.** Twelve workflows each put 7 MB on a shard that was down. When it returned, the router sent all
twelve prepares at once. The connection closed itself at 64 MiB of unsent bytes and threw them away, the router
sent all twelve again, and so on for ever. Any burst could do that: large responses, wakes, or the appends of many groups.

| Option | Verdict |
| --- | --- |
| A larger limit | Only moves the failure. |
| A window of unanswered bytes for each node | Rejected on paper. A prepare may wait long for its answer, and would keep out the request that it waits for. It also does nothing for responses. |
| Credits from the receiver, as in HTTP/2 | TCP gives the same signal already, since a lane that is behind reads its sockets less often. |
| **Follow the bytes that have not left** | Chosen. |

There are three rules.

1. A packet over 256 KiB takes the bulk connection, so it delays no heartbeat and no purchase.
2. While 4 MiB wait in a connection, the router holds back what would add to it (`FlowControl`): requests, and the serving of
   requests whose responses may be large. A request's timeout starts when it leaves, and allows for its size.
3. What cannot wait, such as Raft's appends, may fill the connection up to 64 MiB. Beyond that the *new* packet is dropped,
   logged and counted. The connection stays open, so every round of resending delivers at least 32 MiB.

Raft needs no queue of its own. It has a bounded amount in flight for each follower, and asks whether a large append has
arrived before it sends it again.
