# A slow upgrade of one node leaves its shards with two voters

**Found by.** An outside review of release 0.6, on real nodes.

**How it showed.** A node was away for 30 s during its upgrade. Its switched shards dropped it for a spare of the old release, which never became a voter. The roll was stuck, and one death stopped all commits.

**Cause.** An old replica of a switched group says that it is repairing, since it has no state that it can use. The leader would drop a silent voter for such a learner, and would never promote it.

**Fix.** One rule decides: most voters of a switched group are of its release.

- `MembershipChanger` promotes an old learner if that rule still holds, since it stores the log and votes like any old voter. It drops no voter for a learner that it would not promote.
- `RebalancePlanner` picks no spare that would break the rule. The leader checks it too, since the planner may still be that of 0.6.

**Tests.** `SlowUpgradeTest`, with four nodes and with six. Seven of its 15 cases failed before the fix. The older tests of upgrades had three nodes, and so no spare.

Never promoting an old learner was the other option. But then a group whose old voter has died stays at two voters until a spare is upgraded, although an old spare would serve as well as the dead one did.
