# T17. Without the control group's majority, nothing is read

**Verdict: fixed by placement, except during a move, which lasts as long as a shard's copy.** The control group now loses its majority only together with some shard, once the planner's moves have ended.
So the loss of a minority of each shard's replicas leaves everything readable. [Bug 62](../bugs/62-control-group-without-majority.md) has the rule and its cost.
