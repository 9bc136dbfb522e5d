# Limits that take back a promise

Section T of [the list of promises](../promises.md) has 17 limits that the documents stated. Stating a limit excuses nothing. So each is fixed, or is an operator's explicit choice, or
is shown to have no fix, by two histories that the nodes cannot tell apart and that demand different actions. One that remains and breaks a promise is among
the [assumptions](../../docs/promises.md#what-all-of-them-assume), with a test marked `@Assumption`. The numbers below are those that they had as known issues.

T5, T14, T17 and an only replica in a larger cluster have since become [known bugs again](../sound-majorities.md#the-assumptions), since their arguments rest on choices of ours.

A second reviewer read the arguments for T1, T2, T7, T10, T14 and T15, and found no fault. A later one [tried to refute them all](outside-witness.md), and in part did. [Three more arguments](either-or.md) concern an only replica and the token store.

| | The limit | Verdict |
| --- | --- | --- |
| [T1](T01-older-groups.md) | Lost disks are counted by older groups too | No fix is possible. Known issue 77. |
| [T2](T02-restored-memory.md) | A machine that is restored with its memory votes with its old disk | No fix is possible. Known issue 78. |
| [T3](T03-power-cut-of-a-whole-group.md) | After a power cut, or with a lost disk, a group waits for every replica | No fix is possible. Known issue 82. |
| [T4](T04-reboot-after-a-death.md) | A death and a reboot within 30 s stop a group | Fixed for five replicas. No fix is possible for three, or [if three of five lose power](T04-three-of-five.md). Known issue 83. |
| [T5](T05-dropped-voter.md) | A dropped voter cannot stand in | Fixed if it returns on a proven disk before the second loss. No fix is possible otherwise. Known issue 61. |
| [T6](T06-one-voter-short.md) | A shard is one voter short while it replaces a node | Fixed for five replicas. For three, what is left is T5. |
| [T7](T07-late-keyed-call.md) | A keyed call can arrive after its answer was recorded | Narrowed, and no fix is possible for the rest. Known issue 79. |
| [T8](T08-calls-after-a-restore.md) | After a restore, later calls are made again | A workflow now [pauses first](../deeds-made-twice.md#the-pause-after-a-restore). |
| [T9](T09-repeats-on-request.md) | `#believe-refusals` and `--allow-repeats` repeat calls | The operator's choice. |
| [T10](T10-ack-after-a-lost-majority.md) | An ack can come just after a shard has lost its majority | No promise is broken, and no fix is possible. |
| T11 | A program that holds something unsavable is replayed from zero | Fixed: see [bug 63](../bugs/63-replay-from-zero.md). |
| T12 | Clients that never back off can keep a cold cluster overloaded | Fixed: see [bug 73](../bugs/73-cold-cluster-stays-overloaded.md). |
| [T13](T13-cuts-beyond-one-relay.md) | Commits wait across a cut that one relay cannot mend | No promise is broken. |
| [T14](T14-ids-after-the-retention.md) | After `--outcome-retention` an id runs again | Fixed, as bugs 2 and 80. |
| [T15](T15-ending-below-a-backup.md) | A workflow that changed no tuple comes back from a backup as running | Fixed, but for read-only workflows that wait, where no fix is possible. Known issue 81. |
| [T16](T16-trusted-disks.md) | A trusted disk votes without catching up | The operator's choice. |
| [T17](T17-control-group.md) | Nothing is read without the control group's majority | Fixed by placement, but for a moment after a move, for which no fix is possible. Known issue 62. |

## An old disk of an only replica (5)

**No fix is possible in a cluster of one node. In a larger one [a witness would cost as much as replicas](../one-replica.md).** So it is an assumption for one node, and known bug 5 for more.

A shard has its only replica on A, and neither moves nor splits.

1. A's disk is copied. Nothing more is committed, and A reboots on its own disk. It must serve.
2. A's disk is copied. A client's put is committed and acknowledged, and A reboots on the copy, at the same time as in the first history. It must not serve.

If A is the only node, every bit that it can read is the same in both. To wait in the second history is to wait for an operator after every reboot. Only the client knows of the put, and the next reader may be another client.

Other nodes could tell, but only if the put reaches one of them before it is acknowledged. Today it need not. If A reported its commit index now and then, most old copies would be caught, but not one that lacks only the commits since the last report.
A whole fix needs a witness: another node makes the shard's commit index durable before each ack, and A asks it after a reboot. A would then refuse to serve, though the put would still be lost.
Each commit would wait for a second node and its disk, and the shard would stop without that node. That is most of the cost of a second replica, which would also keep the put.
