# Former members served from old disks, with stop tokens that were never spent

**Found by.** An outside review, on real processes.

**How it showed.** Three nodes stopped cleanly, their disks were copied, and they started again while the token store could not be written. Later all three were drained.
Booted from the copies, they elected leaders, read a balance that had since changed, and acknowledged a commit that the cluster never had.

**Cause.** Five places proved a disk, and only the unanimous vote asked the store for the group's last move. That vote only reads the store, so it proved the three disks and left their tokens valid.
The copies then redeemed those tokens, and were a proven majority that knew of no fence.

**Fix.** `DiskProof` is now the one place that proves a disk. Each start reads the last move. Until the replica has caught up with a leader, its vote counts as proven only for a candidate whose log reaches that move.
[The design](../proofs-and-the-last-move.md) has the options.

The review named two related cases, and both lost a write in a script before the fix:

- **A proxy.** The proxy of an unspent token let a machine that had only hung lead a blank node. The store now returns the last move with each answer about a proxy.
- **Marks.** Killed nodes went on elsewhere from copies, left the group, and their first machines came back with their marks. Witnesses that have all just restarted now elect nobody until one has the store's answer.

**Tests.** `FormerMembersTest`, and `RulesTest` for `PROOF_ASKS_FOR_THE_LAST_MOVE` and `PROXY_ASKS_FOR_THE_LAST_MOVE`, which show the lost write with the rule switched off.
The simulations had missed it since none let a token stay unspent and then moved the whole group. `DepartureWalk` does that at random, and finds the bug without the rule. The script that showed it passes.

**Cost.** Each replica reads two objects of the token store when it starts. If all of a group's processes restart together while the store is away, the group now waits for the store, and says so.

**What is left.** Without a token store, marks cannot be told from an ordinary restart. And a former member that has only hung is not asked at all, so it can lead another that returns with its mark before the store has answered.
Both need a node that went on from a copy while its first machine stayed up.

`OldMachinesTest` shows the first case, and is expected to fail on it. Three nodes go on from copies by `unsafe-trust-disk`, are drained, and their first machines then acknowledge a commit. With a store they do not.
No rule among those three can fix it: their disks, their marks and all that they receive are just what they would be after an ordinary restart of a cluster that never moved. They would have to ask somebody else, and that is the token store.
The second case has no test. It would need a running replica to ask the store before each election, which [the design](../proofs-and-the-last-move.md) rejects, since a failover would depend on the store.
