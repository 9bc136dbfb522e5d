# Old, empty and damaged disks

**Problem.** Raft assumes that a disk never forgets. People delete data folders and put back copies. With one follower
behind, the other wiped and the leader gone, SOFAJRaft lost 1,745 of 3,006 acknowledged writes and MicroRaft 1,900 of
3,004 ([experiments/raft](experiments/raft/README.md)). With random wipes and rollbacks of a minority, plain MicroRaft
lost a write in 700 of 1,000 seeds ([experiments/microraft-recovery](experiments/microraft-recovery/README.md)).

## Options

| | Why it lost |
| --- | --- |
| Ignore votes from empty logs, as Ratis does | An old copy is not empty |
| A new identity for each blank disk | A copy carries its identity |
| Ask the peers at every start | Safe, but then no node can restart while another is down |
| **Distrust every disk, unless a mark outside it vouches for it** | Chosen. A crash and restart is free; a reboot asks the peers |

A replica has one of three standings.

- **Proven.** The mark names the last write that it acknowledged, and its log has that write. Or a leader has admitted it.
- **Unproven.** There is no mark, as after a reboot. It is filled but counts for nothing, until every other member has
  answered the leader, or all voters agree on a new one.
- **Lost.** The same, but it *knows* that it has forgotten: its disk is empty, older than the mark, or damaged. If most
  voters are lost, not even a unanimous vote counts. That one rule also keeps empty disks from founding a group, and a
  lone replica from going on with the wrong disk. An operator can vouch.

The marks are in `/dev/shm`, under the boot's id and the folder's path. The path alone was a wrong guess: run a node
from a second folder, go back to the first, and its old mark still fits. So a node deletes the marks that it left
elsewhere. Each start also draws a new number for its marks, or a copy taken between a sync and its mark could pass for
a later history of the same length.

## Damage to the log or the state alone

The state is the starting point, and the log counts as far as it continues that state in one piece. Each entry names
the term before it, and each write of the log says where the log ends. State is written only after the log behind it
is durable, so a state that is ahead of its log proves damage. A database that cannot be opened is moved aside, and
[lesser damage is repaired](damage.md). `StorageTest` does ten such things to real folders.

## What the experiment left open

- **The stuck seed** (8373). A learner had the best log, could not stand and would not vote. Now it votes for a worse
  log, but counts as unproven and never votes against a commit that it knows of (`LEARNER_YIELDS`). The seed means
  nothing to the new simulation, so its history is a script.
- **A copy slower than the snapshots** never caught up. Now the log stays on disk for its receiver, up to 2 GB, and is
  sent from there (`KEEP_LOG_FOR_COPIES`).
- **Five could admit nobody while one was down.** A member that is gone, and no longer wanted, is now removed first.

## Half of an even group is not enough

Found while asking how an operator could repair a group that loses a second voter during a replacement. The answer was to
start a blank node under that voter's id, and working out why that is safe showed that it was not. A group that has
dropped a silent voter has the voters A and B, and the learner D. A promotes D while B is cut off, and commits with D.
Then A loses its disk. B knows of no voter but A, so the two are unanimous, and the commit is gone. No random seed had
found this; a script showed it at the first try.

| | |
| --- | --- |
| Commit a promotion only with a majority of the old voters too | Not tried. A new leader that does not know of that commit would wait for the dead one. |
| **An even group's unanimous vote also needs its learners** | Chosen (`EVEN_UNANIMITY_HEARS_LEARNERS`). A promoted one refuses, and stands itself. |

The price: if such a group needs a unanimous vote while its learner is down, it waits for the learner or for a vouch.

## A replica that leaves is a lost disk too

Found by asking who else can be blank besides a damaged disk. D takes B's place while C is cut off. B erases its replica,
as it should, and is later wanted again. Now A's machine comes back with an old disk. To A and C the group is still A, B
and C; all three are there, only one knows that it has lost data, and they are unanimous. One damaged disk has undone all
that A and D committed. A script showed it at the first try.

| | |
| --- | --- |
| A returner does not vote until it is proven | Not tried. Its disk could be put back to that moment, and it would never vote again. |
| The view names the log entry of the last move, and nobody votes below it | Not tried. It would also cover a returner with a new disk, but ties the guard to the control group. |
| **It keeps where its log ended, and votes as if it still had it** | Chosen (`RETURNER_REMEMBERS`). |

The same reading showed that a vouch lasted as long as its process. Weeks later, that replica would still have gone on
with two wiped disks, without anyone's word. It now ends with the group's next commit (`TRUST_IS_SPENT`).

## Five that one member takes for three

Known by reasoning, and then shown by a script at the first try. C sleeps while A, B and C take in D and E. A and B come back
with disks from before that, which is a minority of five. The three are unanimous, and undo what D and E hold.

| | |
| --- | --- |
| Every unanimous vote also needs the learners | Not tried. C need not have heard of them either. |
| Ask the control group who the members are | Not tried. It is the control group that grows. |
| **No fifth voter, until all who stay hold the entry that made four** | Chosen (`FIFTH_VOTER_WAITS_FOR_ALL`). |

It costs next to nothing: a learner is proven only once every member has answered, a moment before.

## Four voters and two lost disks

Since format 8 [this no longer arises](limits/T06-one-voter-short.md). Before it, an admission must hear every member, so a voter that is down is dropped before its replacement is admitted. A group of five then has four
voters, and survives one more loss instead of two. In 2 of 200,000 seeds it lost two: one machine for good, and another's disk. No commit was lost, but
two proven voters of four elect nobody, and a unanimous vote needs the machine that is gone. The dropped voter's return does not help, as it has missed commits.

| | |
| --- | --- |
| Let two proven voters of four elect a leader | Not tried. They hold every commit, but the other two may have twins, and the learner may have been promoted. |
| **Drop a voter only when all who stay have answered a ping sent for that purpose** | Chosen. A dead member counts as up for a whole timeout, and one of the two seeds dropped a voter in that time. Groups of three had the same flaw. |
| **Say which node the group needs** | Chosen for the rest. A blank node under that id makes the vote unanimous, as for a group of two. Both seeds pass with this alone. |

## Evidence

A seed is a virtual minute of loss, delay, partitions, pauses, slow clocks, slow and failing syncs, crashes and power
cuts, on the real code with tiny limits. Then the group must heal, and go on committing with any minority cut off.

28,000 seeds (4,000 each for one replica, and for three and five with damaged disks, moves, or both) held 59.5 million
writes, 354,000 damaged disks, 215,000 moves and 160,000 power cuts of the whole group. None failed. Nor did 3,000 more
after the last change.

Each of the rules has a story in `RulesTest` that goes wrong without it. Random faults are far weaker. Of 100 seeds
with three replicas, this many failed with one rule off:

| Rule | Seeds |
| --- | --- |
| `SKIP_TO_COMMIT_INDEX` | 100 |
| `DISTRUST_DISKS` | 77 |
| `UNPROVEN_VOTES_NEED_UNANIMITY` | 63 |
| `LEADER_NEEDS_PROVEN_MAJORITY` | 5 |
| `LEADER_COUNTS_ONLY_SYNCED` | 4 |
| `NEW_TERM_AFTER_ROLLBACK`, `SYNC_BEFORE_REPLY` | 3 each |
| `LEARN_TERM_FROM_PRE_VOTE` | 2 |
| `TRIM_ONLY_FLUSHED` | 1 |
| the other ten | 0 |

Neither lost write above was within reach of those seeds: their cuts are short, and fall at any time. `MembershipFaults` instead
puts a replica to sleep just as a change of members is sent, lets whole moves go by, and wakes it among old disks. Of
1,000 seeds with three replicas, 31 lose a write without `EVEN_UNANIMITY_HEARS_LEARNERS`, 4 without `RETURNER_REMEMBERS`,
and none with both. Nor did 6,000 more with three replicas, or 4,500 with five.

Three rules of the experiment have no switch any more, or a new one. No voting flag is stored, and the library's
transfer is not used. A removed candidate's own vote is not discounted: it does not stand.

## Limits

[Machines and node ids](identity.md) continues this page: replaced machines, and reboots while a member is down.

- After a power cut of a whole group, every voter must return, or an operator must vouch.
- A lone replica cannot tell an old copy from its own disk once the machine has rebooted.
- A machine restored together with its memory brings its marks along, and is believed.
- Without `/dev/shm`, or in a container that gets a new one, every restart is like a reboot.
- A node that left a group and lost its disk counts as a damaged disk of that group, for as long as some member has not
  heard that it left.
- A member that slept through its own replacement, and the group's growth to five, still reckons with three. Two disks from
  before then are a majority to it. So are the disks of a group that had one or two voters, to themselves.
- A wiped follower costs its group one election, as MicroRaft's match index cannot go back.
- The state's values have RocksDB's block checksums. Only its head, and the log's records, also carry our own seal.
