# Every proof of a disk asks for the last move

**Problem.** A mark or a stop token shows that a disk is the one that once stopped. It does not show that its node is still a member. Only the fences stop such a disk, and copies that were made together know no fence.
[Bug 3600](bugs/3600-unspent-tokens-revive-old-disks.md) lost an acknowledged commit in that way.

| Option | Result |
| --- | --- |
| Keep a void token on the disk until the store has given it up | Not built. It leaves the gap open for as long as the store is away, and does nothing for marks. |
| Refuse to prove a disk whose own log ends before the last move | Not built. The move is recorded at the leader's commit index, and a present member that was stopped a moment earlier is behind it. With one more node down, a sound majority would be stuck. `FormerMembersTest` has that history. |
| Ask the store in every election | Not built. A failover would depend on the store. |
| A proof counts for nothing until the store has answered, and then only for a candidate that reaches the move | Built first. Three existing tests failed (`SurvivorsTest`, `TwoSurvivorsTest`, `EvictionTest`): with the store away, one restarted process could no longer help a running one to a majority. |
| **The same, but a mark that has no answer yet counts beside a witness that needs none** | Chosen. Those tests pass unchanged. |

The move is committed, so every rightful candidate reaches it. The rule therefore refuses no election that could have been safe, and costs only the wait for the store.

A vote says whether its voter still waits for the store. A candidate of release 0.6 ignores that field, and so behaves as it did.

A replica that redeems a token also takes the term of the last move, so a leader of an earlier term that has only hung cannot commit with it.

An operator's trust overrides the move, as it did for a unanimous vote. The blank replicas of a split do not ask, since a new group has not moved, and a split must not wait for the store.
