# T17. Without the control group's majority, nothing is read

**Verdict: fixed by placement, except for a moment after a move.** The control group now loses its majority only together with some shard, once the planner's moves have ended.
So the loss of a minority of each shard's replicas leaves everything readable. [Bug 62](../bugs/62-control-group-without-majority.md) has the rule and its cost.
