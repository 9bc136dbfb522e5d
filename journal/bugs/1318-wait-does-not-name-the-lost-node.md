# 1318. A group waited for a lost node, and its status did not name it

**Who found it.** The simulation's `FINISHES`, in seed 1696, once its operator helped only where the status says whom to replace.

**How it showed.** Three voters were unanimous, and one was lost for good before the two unproven ones had been admitted. The group rightly waited.
But the follower said only that its leader "must also hear from every other member", and the leader said nothing.

**Cause.** A leader counted a follower that had voted unanimously as a part of its quorum, for ever, though that one's admission needs all who voted.

**Fix.** It counts only while none of those is silent. The leader then steps down, and each replica names the lost node and the cure.
A leader also tells a replica that has caught up which members are silent, and its status names them.

**Test.** `SoundMajorityTest.allNameAVoterThatDiesJustAfterAUnanimousVote`, and `aReplicaNamesTheMemberThatItsAdmissionWaitsFor`, which found [1520](1520-change-without-a-quorum.md).

**Cost.** One field in format 10.
