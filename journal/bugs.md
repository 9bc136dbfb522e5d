# Bugs that a check found

| What | Found by | Fix |
| --- | --- | --- |
| A group with two lost voters had them replaced in two moves, and the first escaped the limit on moves at once. | `PlacementTest`, a lost zone of 100 nodes | The planner judges spares by the group as it was before the plan. |
| A new control leader began the 20 s wait for lost nodes again, in the middle of their rebuild. | Timing a lost zone of 9 nodes in virtual time: 45 s, now 28 s | The view records which nodes are lost. |
