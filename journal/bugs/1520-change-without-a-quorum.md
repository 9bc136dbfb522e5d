# 1520. A leader that rested on a proxy began a change of members, and stalled its group

**Who found it.** A test that was written for [1318](1318-wait-does-not-name-the-lost-node.md).

**How it showed.** During a move, C lost power, B got SIGTERM, and the learner was down for a few seconds. C and the learner came back, and the group waited for B.

**Cause.** B's proxy kept A in the lead, and A removed the silent learner. A proxy commits nothing, and no admission passes a change that is not committed.

**Fix.** A leader changes members only while a quorum is proven and up. That only removes histories, so the models cover it.

**Test.** `SoundMajorityTest.aReplicaNamesTheMemberThatItsAdmissionWaitsFor`. The walks that move a group demand progress only once every node is back.

**Cost.** None known.
