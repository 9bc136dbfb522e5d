# Bugs that a check found

| What | Found by | Fix |
| --- | --- | --- |
| A group with two lost voters had them replaced in two moves, and the first escaped the limit on moves at once. | `PlacementTest`, a lost zone of 100 nodes | The planner judges spares by the group as it was before the plan. |
| A new control leader began the 20 s wait for lost nodes again, in the middle of their rebuild. | Timing a lost zone of 9 nodes in virtual time: 45 s, now 28 s | The view records which nodes are lost. |
| `EnumSet.copyOf` was taken for `Set.copyOf`, and the rewritten class failed to verify. | Rewriting 2,983 classes of real libraries | A stand-in must have the same result type as the call. |
| A lambda cast to `Serializable` threw, and a restored exception gave other checkpoint bytes than the original. | `EveryWaitTest` | Lambdas keep that marker; the exception's file name has one identity. |
| Sorting 100,000 numbers with a comparator ran out of budget. | `BudgetTest` | Boxing is priced apart from other calls of the JDK. |
| The first match on a field of a large channel kept the loop busy for seconds, longer than an election's timeout. | Timing it on RocksDB with 100,000 tuples | Indexes are built through the log in short steps (`indexes-on-demand.md`). |
