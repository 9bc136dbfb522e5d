# Machines and node ids

**Each admission gives a replica a higher *incarnation*, and its peers refuse all lower ones. A replica that stops cleanly while a
voter is down leaves a one-time *stop token* with a peer. A voter of three that stays down is dropped.**

This page continues [old disks](old-disks.md). Groups of five [no longer need to hear every member](bugs/60-power-cuts-with-one-of-five-gone.md). It was written after the code, from the model, the tests and the commits. [Evictions](evictions.md) continues it.

## The problem

An outside review showed two things.

- **A write was lost.** A node was replaced by a blank machine of the same id. Later the old machine returned, and its mark still
  said that its disk was current. It voted with a stale log. A mark only says that a disk is the newest *on its machine*.
- **One reboot needed an operator.** A replica without a mark counts only once every other member has been heard. So with one node
  down, even a clean reboot of a second stopped the group.

## Telling machines apart

| Option | Verdict |
| --- | --- |
| Refuse a second connection with one node id | Kept for twins that run at once, since it names the mistake. It is not enough: the two machines need never be up together, or reach the same peer. |
| The leader alone remembers the replacement | Unsafe. In the model the old machine is elected by the third node (`FENCE_AT_LEADER_ONLY`). |
| **Every other member stores a fence before the newcomer counts** | Chosen. An admission had to hear every member already, so it costs more rounds but no availability. |

A replica can also prove itself by winning a unanimous vote. That must give an incarnation too (`CANDIDATE_KEEPS_INCARNATION`).
A machine that learns that it is below its fence becomes a lost disk, and is refilled like any other.

## Rebooting while a node is down

| Option | Verdict |
| --- | --- |
| Trust the disk after a while, as etcd does | It loses writes if the disk is an old copy. It is offered as `--trust-disk-after`, and is off by default. |
| Write "stopped cleanly" to the disk | A copy of that disk says the same, for ever. |
| A token at two peers, either of which suffices | Unsafe: the disk redeems it at one, and its copy at the other (`EITHER_OF_TWO_HOLDERS`). |
| **A token at one peer, spent once** | Chosen for clean stops. The replica gives up its mark for it, or a copy would count beside the original (`STOP_KEEPS_MARK`). |
| **Drop a voter of three that has been down for 20 s** | Chosen for power cuts. Each of the two that are left then has every commit, so either can admit the other. |

The price of dropping is that the dropped node cannot stand in for another until it has been taken back.
[Operating](../docs/failures.md#reboots-and-replaced-machines) lists what still waits.

## The model

[Identity.java](experiments/model/Identity.java) searches every history of one group of three within small bounds. One node has two
machines, and either may get a copy of the other's disk or a blank one. An election or a leader's round is one step, so it says nothing
about the order of single messages. [Its results](experiments/model/identity.txt): the four clean scenarios are safe, with 2.2 to 2.8
million states each, and eight of ten mistakes lose a write. The other two, `UNPROVEN_HOLDER` and `TOKEN_OUTLIVES_INCARNATION`, stay
safe within these bounds. The code keeps both rules, and `RulesTest` loses a write without the second.

## What only the simulations found

- A refusal carried a fence ahead of its sender's disk. After a crash the sender was below its own fence.
- A deposit that the network delivered again brought back a spent token. A deposit now answers the holder's own offer, and is ignored
  if that offer is older than the last redemption.
- A replica with a damaged state had the only log that held a commit. It would not stand for election, and no peer had a state new
  enough to copy. It now stands after some seconds without a leader, and leads until its log is committed.

The general simulation seldom completes the five or six steps that these mistakes need, since its faults are short. So `MachineWalk`
takes only such steps, and lets each take effect. `RulesTest` switches each rule off in turn, and expects a lost write.
