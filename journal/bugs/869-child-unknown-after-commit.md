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

**The rest.** Whoever learnt the id from one of the commit's tuples or after-commit calls could still be early. So a worker announces each child's id at its home before it commits, and the start removes that.
A home that lacks an announced workflow asks the parent. If that has committed, the request waits for the child, and otherwise the 404 is true. That covers `fermata show` too. The ack's wait now serves only the lists.

| Option | Why not |
| --- | --- |
| Hold the tuples or the calls back | One shard's outage would block other workflows' channels. |
| Ask all shards before any 404 | Every 404 would need every shard, also where nobody has children. |

**Fixes that failed.** The first version kept announcements among the pins, whose review then loaded whole workflows to tell the two apart. It was also capped at 64 children, since it was blamed for
[bug 96](96-many-successors-crowd-out-clients.md#it-came-back), whose cause lay elsewhere. Announcements now have a table and a sweep of their own, and no cap.

**Test.** `EarlyNewsOfAChildTest`, which holds back the children's starts, also with 991 of them. `ChildrenAfterTheAckTest` only slows the logs. The simulation asked again after a child's 404, and now fails on it.

**Cost.** The ack of a commit with children takes three more replicated writes. The commit waits while a child's home has no majority. Other commits pay nothing.
