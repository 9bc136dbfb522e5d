# A child was 404 just after its parent's commit

**Found by** a model that wrote none of the code, on real nodes: 28 to 39 of 600 requests.

**How it showed.** A parent returned its child's id. A client that saw `committed` and at once sent the child a message or a cancel got 404, which is final, while the child ran on.

**Cause.** The ack left when the ending was applied. `ChildStarter` began only then.

**Fix.** A home says with a status that children are still to be started. The client's node then waits for that before it answers, be the request a poll, a cancel or a repeated start.
If it cannot in time, the answer is 503, never `running`, which would contradict the commit's visible tuples. Triggers do not wait.

| Option | Why not |
| --- | --- |
| A hold on each child's id, in the commit's prepare | It is the whole cure, but makes up to thousands of homes parties to a commit. Not built. |
| A home that knows no such id asks the parent | An id does not name its parent. |

**The rest.** Whoever learnt the id from one of the commit's tuples or after-commit calls could still be early. So a worker now pins each child's id at its home before it commits. Pins existed already, to keep a child's outcome, and go when the parent has ended and no longer lists the child.
A home that lacks a pinned workflow asks the parent. If that has committed, the request waits for the child, and otherwise the 404 is true.

| Option | Why not |
| --- | --- |
| Hold the tuples or the calls back | One shard's outage would block other workflows' channels. |
| Ask all shards before any 404 | Every 404 would need every shard, also where nobody has children. |

The first version sent a request for each child, and its review of pins asked every parent in a backlog. Now each home gets one request, and a page of pins asks one parent about unstarted children.
That was not enough: `many_successors.py`, whose parents have 1,000 children, failed in all five runs with pins, and passed in three of three before them. Why they cost so much was not found.

**Still open.** So only a commit with up to 64 children pins them. With that the script passed three runs of four, and failed one on a very crowded machine. A multiplying family of 64 was not tried. `alsoIfItHasManySiblings` shows what is left.

`fermata show` and the lists do not wait in this way.

**Test.** `EarlyNewsOfAChildTest`, which holds back the children's starts. A first test only slowed the logs, and passed without the fix too. The simulation only checked that each child ran in the end.

**Cost.** The ack of a commit with children takes three more replicated writes. The commit waits while a child's home has no majority. Other commits pay nothing.
