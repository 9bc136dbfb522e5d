# 1255. A token store did not notice old disks of a group that had moved on

**Who found it.** A model that tried to refute [T1](../limits/T01-older-groups.md), on paper.

**How it showed.** Two of three members are replaced. The new ones are cut off, and the three old ones return on disks from before. They were unanimous, and served without the later commits.

**Cause.** The nodes alone cannot tell that from a power cut of all. A store could, but was told of no change of members.

**Fix.** A leader reports a move as done only once the store has the end of its committed log (`LastMove`). Until that report, those who leave are still replicas, and keep their disks.
A unanimous vote reads that record, and elects no shorter log. The read must follow the start of every voter, since a disk can change only between starts. So a store may be slower than an election.
[moves.py](../experiments/model/moves.py) finds four series of moves safe, in 520 to 157,424 states. It loses a commit without the record, and with a record of the move's start.

| Other options | Why they lost |
| --- | --- |
| Record each change of members before it begins | A rebuild would wait for the store, with one voter too few. |
| Go on if the store does not answer | The cut that hides the new members may hide the store too. |

**Test.** `AssumptionsTest.norDoesItWithATokenStore`, `UNANIMITY_ASKS_FOR_THE_LAST_MOVE` in `RulesTest`, and `LastMoveTest`. The simulation starts no node again that has left.

**Cost.** With a store, a group that has too few proven replicas waits for it, even if all are up. Two tests demanded the opposite, and [were changed](../changed-tests.md#a-unanimous-vote-asks-the-token-store).
A drain or a rebuild is not reported as done while the store is away. One more object for each group that has moved.

**What it missed.** A second reader found that the store lacked moves from before it was set, or under an earlier release. Each leader of a group that has ever moved now records its log's end
(`norIfTheStoreWasSetAfterTheMoves`). The fix also caused [1680](1680-rebuild-stops-without-the-store.md), and leaves [1523](1523-bare-mount-point-shows-no-move.md).
