# 900. One team's woken workflows make another's puts take seconds, or get 503

**Who found it.** An outside review, with 30,000 workflows woken by one put, and with a flood of messages.

**Cause.** The lane's scheduler is fair, but a wake passes four things before it that were not: the shard's queue of fired watches, the home's room for assignments,
its queue of deferred workflows, and the worker's room for runs. Starts are held back at the door, so only wakes could fill them.

**Fix.** Each queue is a `FairLines`, with a line for each namespace. A home tells the shard whose watches it has no room for, and fetches the others.
Each room has `Holdings`: a namespace with less than half an equal part is let in even when the share is spent, and at the ceiling it still gets one item.

**What failed.** The first fix only let namespaces take turns for a worker's room. That helped the messages, but 34 of 54 puts beside the crowd still got 503.
A turn is no use while there is no room, and idle runs that wake take room without asking. We then suspected `DeferredWorkflows`, but only large workflows wait there.

**A bug that the fix made.** At first any run of a small namespace was let in, but only a small run could stay. A large one was let in and sent back without end, which wedged its lane.
The simulation's seeds with a tiny heap hung on it. Both now follow one rule.

**Found by the new test.** All namespaces' transactions counted as one type in a full backlog, so one team's could get another's refused. Each now has its own.

**Test.** `WokenCrowdTest` counts how many of a crowd commit before another namespace's workflow. The review's scripts pass, in one run each on three cores:
54 of 54 puts beside the crowd, with a median of 0.28 s, and 84 of 84 beside the messages, with 0.46 s. The simulation checks no fairness.

**Cost.** Two more lookups in a map for each run and each assignment. Timers [followed](1521-timers-of-a-crowd.md).
