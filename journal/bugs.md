# Bugs that a check found

| What | Found by | Fix |
| --- | --- | --- |
| A group with two lost voters had them replaced in two moves, and the first escaped the limit on moves at once. | `PlacementTest`, a lost zone of 100 nodes | The planner judges spares by the group as it was before the plan. |
| A new control leader began the 20 s wait for lost nodes again, in the middle of their rebuild. | Timing a lost zone of 9 nodes in virtual time: 45 s, now 28 s | The view records which nodes are lost. |
| `EnumSet.copyOf` was taken for `Set.copyOf`, and the rewritten class failed to verify. | Rewriting 2,983 classes of real libraries | A stand-in must have the same result type as the call. |
| A lambda cast to `Serializable` threw, and a restored exception gave other checkpoint bytes than the original. | `EveryWaitTest` | Lambdas keep that marker; the exception's file name has one identity. |
| Sorting 100,000 numbers with a comparator ran out of budget. | `BudgetTest` | Boxing is priced apart from other calls of the JDK. |
| The first match on a field of a large channel kept the loop busy for seconds, longer than an election's timeout. | Timing it on RocksDB with 100,000 tuples | Indexes are built through the log in short steps (`indexes-on-demand.md`). |
| A new leader whose only live follower was far behind never committed. MicroRaft counts a leader's own sync only for entries that it sends itself, and the guard had sent them. | The story for `DISTRUST_DISKS`, which failed in the wrong way; 280 random seeds had missed it, as they healed every node | The guard sends only committed entries unasked. Every seed now ends by demanding progress with a minority cut off. |
| Two followers that missed a dead leader in the same tick split the vote: 934 ms to a new leader. | `ReplicasTest` | The one with the later name drops its pre-vote. |
| About a thousand elections without a commit filled MicroRaft's ring, and the group never committed again. | A bug planted in the founding of groups | `ROOM_FOR_NEW_TERMS`. |
| A large append was sent again every 100 to 200 ms to a follower that was only slow. | Reading the code after an overloaded benchmark collapsed | The leader asks whether it arrived. |
| No outside call over HTTP/1.1 was ever sent: asking such a connection about GOAWAY throws. | `CallerTest` | Only HTTP/2 connections are asked. |
| Nonsense after an HTTP/2 preface let any client write errors into a node's log. | `BadInputIT` | That logger is off. |
| A join undercounted a tuple that was both staged and committed, failed, and made a claim that was false from the start. | `ClaimsTest`, seed 2918 | `Allotment` goes by the highest count that any part has seen. |
| A client that dropped an HTTP/2 connection stalled its lane, since Vert.x tells every open stream of every failed write. Other clients then gave up theirs, and the cluster never recovered. | `bench sleepers`: about 13,000 of 1,000,000 answers were taken in four minutes | `FailedWrites` turns them into one close. After a reset with 20,000 waits and 40,000 unread answers, a probe took 0.2 s, and before over 25 s. |
| A debugger could show no variable of a frame that had been resumed, since its dead locals were not restored. | `jdb` on `fermata replay --debug` | A replay loads the program with frames that keep every local. |
