# Rolling upgrades, by handing each group over once

## The problem

Every release up to `804cb734` needed a stop of all nodes. `Formats` had a sound switch, but [44 gates](upgrades.md) had shown what it costs to keep two behaviours in one build.
Any replica could lead and any node could run any workflow, so old code would have had to apply new commands and replay new journals. The frame's version byte also made a release refuse its predecessor.

| Way | Verdict |
| --- | --- |
| A cluster version with gates, as in etcd and CockroachDB | Kept for messages. Too dear for state machines whose commands change in every release. |
| A coordinated restart, as in FoundationDB | A cold node needs half a minute to settle, and no node could try the release first. |
| **Each group goes from the old release to the new one, once** | Chosen. Old code never interprets what new code has logged. New code reads old logs, which it must do anyway. |

## The rules

1. A group has a format in its log: a field of Raft's entry, which every build can read. A log that names none is of format 11, so today's clusters log nothing new.
2. A state machine leads only in a build of its group's format. A later build raises the group when it is elected and a majority of the voters answer with its format (`FormatHandover`).
3. An earlier build in a raised group stores the log and votes (`LocalState.isOutdated`).
4. Any replica campaigns. One that wins and may not lead commits its log, and hands over.
5. A workflow runs only on its home's release (`ReleaseFilter`, `WorkerPool`).
6. States converge by `Lineage`, after the raise.
7. A split waits while its child is behind its parent. A backup and a cut name the latest format of their shards.

## What changed on the way

**Going back needs no empty folder.** The design had the trial node start again blank, which costs it its vote until it is proven. But its log holds only old commands, and only its state is of no use.
The old build treats that state as bytes that it cannot read, and copies the leader's. The same mode was needed anyway, for an old replica that falls behind the log of a raised group.

**The control group need not be raised last.** The worry was that a voter which applies nothing could give no positions, so that the loss of one new node would stall all commits. The counter goes by the end of the log alone, and views come with heartbeats. So it is a group like any other.

**Only the committed format matters.** The design barred an old build from leading once a raise was in its log, committed or not. A leader commits its whole log before its machine starts, so no scan of the tail is needed.

**An old replica's log had no bound.** It applies nothing, so it could never trim. It now copies the leader's state, unread, when the log has outgrown the state. After its upgrade, a replay of that much log would not fit the heap, so a start replays nothing past a raise or on top of a copy, and catches up in batches.

**The balancer must know the rule.** The first version left preferred leaders as they were, and let the log refuse the handovers. No cluster then ever came to rest, and the leads that could move were not spread. A group's preferred leader now runs the release of most of its voters.

**A refused append still goes through the log.** An old worker's append may have been applied by the old leader, with its answer lost. The calls that it was given are that worker's alone to send, so a plain refusal would have stranded them until their timeouts. The filter logs an empty append with the same nonce.

**Backups do not wait.** At first a shard that was ahead of the view refused its image, as designed. Three of 90 seeds then never got their backup: a node was lost for good in the middle of the upgrade, so the view never went on. That is just when one wants a backup, so each image now names its format.

**`OldAnswerLimit` went by the current encoding.** The next rise of that number would have given today's logged answers other results. It now names the encoding at which it ended.

## The gap that is left

While a release is on trial, its node can give the old nodes its log, but not its state. Suppose that one old node needs a copy, and the other old node dies. The shard then waits until that one is back, or until the first is upgraded too.

| Option | Why not |
| --- | --- |
| The trial node applies nothing, and keeps old bytes | Every missed diff costs a copy, the trial tests no new code, and the raise waits for a long log to be applied. |
| Raise the group when no old voter can lead | An outage would end the way back, and leave one node as the only possible leader. |
| **Keep the log for absent members during a trial, for as long as it fits** | Chosen. That is 2 GB or four times the state. Only a node that was away for longer, or has lost its disk, needs a copy, and it counts as lost until it has one. |

## Tests

| Test | What it mixes |
| --- | --- |
| The simulation of `replication` | Releases that differ in their command and their stored bytes, under crashes, damaged disks and moves. It then cuts off each minority in turn. 300 seeds passed. |
| A sixth of the whole simulation's seeds | One code under two formats, with all faults. `ONE_RELEASE` caught a filter that let old workers through in 2 of 18 such seeds. |
| `RollingUpgradeIT` | Two real builds. `NextRelease` compiles the second from the checkout: it wraps every command in a kind that this build does not know, stores the shard's clock differently, and raises the encoding. |
| `SchemaTest` | No number of `804cb734`'s messages has another meaning now. |

The first run of `RollingUpgradeIT` took 177 s on three cores, most of it in the second compiler of JVMs that live for half a minute. With one compiler and 25 purchases a second it took 63 to 93 s there, in three runs.

## Under load

One run each on 188623ab4, side by side on a quiet machine (`vcpu_wait_s` 27), with `bench rolling-upgrade --variant given --shards 9`. Each cluster had 12 cores, and its driver 4.

| | Three nodes, 1,300 a second | Six nodes, 2,000 a second |
| --- | --- | --- |
| p99 before the upgrade, ms | 51 | 51 |
| p99 of each node's turn | 162, 255, 76 | 1,759, 3,541, 121, 38, 2,787, 37 |
| p99 of the whole, and refused | **141 and none: met** | **2,558 and 10,146: missed** |

The limit of six nodes was not searched for. With two cores each their calm p99 was already 51 ms, so 2,000 may well be over 60% of it. Two bad spells began at a node's stop, and one 12 s after it. Each lasted 15 to 30 s.

**Six nodes are two clusters of three.** The first view puts shards on the same sets of nodes again and again, so that they share their writes. With nine shards, n1 to n3 have five, and n4 to n6 have four.
So while n2 restarts, n1 may not lead yet, and n3 leads all five on its one lane, where the busiest node usually leads two. At 60% of the limit that is 150% of what it can do. The same holds for n6 while n5 restarts, and those two turns were the worst.
This follows from the layout and the figures above, and we ran nothing new. Nodes of two cores run no warm-up, so [its share of the cores](restarts-and-deaths.md#a-restarting-node-took-its-neighbours-cores) does nothing for them. The first turn's 1,759 ms is not explained.

| Option | Verdict |
| --- | --- |
| Another order of the nodes | No help. Each set of three has a second node. |
| Run the lone leader's workflows on other nodes | Only for the first set. For the last one, no other node runs the old release. |
| Raise a group once one voter has the new release | Rejected. The loss of that one node would then stall the group. |
| Scatter the shards, so that two nodes share only one or two | It would work: each shard of a stopped pair falls to another third node. But it costs every cluster its shared writes, all the time. Not built. |
| Move a shard's third replica to a spare node before the second stops | It costs a copy of each shard. Not built. |

So the rule for three nodes holds for any number: upgrade below a third of the limit. **The target for six nodes is missed.**

## Workflows that were never converted

The audit upgraded a loaded cluster to `NextRelease`. In each of three runs, three to six workflows then stayed `running` for good, even after a restart of all nodes.
All had begun on the old release just before their shard's handover, so we first suspected the handover, the indexes of parked workflows and the new ways of parking. None of those was at fault.

`NextRelease` raises the encoding, so each running workflow is converted before it runs on. A conversion is a migration, and a home refuses one whose verdict has not counted all of the workflow's messages.
`ConversionCheck` never counted them. So a workflow that had had any message was checked and refused again and again, with no line in any log.

Reading the rest of that path showed two more faults of the same kind. A conversion cleared the workflow's `onEnd`, and the answer types of its open calls, since only a real migration names those anew.

The verdict now counts the messages, and a migration that keeps the program keeps what that program has declared. `ConvertedMessagesTest` and `ConversionTest` cover the three.

No release was affected. Messages, `onEnd` and answer types are all younger than encoding 3, which both `804cb734` and this build have, so no logged command has another result now.
That is also why the fixtures could not show it. The simulation's two formats share one encoding, so it converts nothing: a release that raises the encoding should close that gap first.

## Not done

- No test rolls the last *release* to this build, since `804cb734` cannot roll. From the next release on, the old side of `RollingUpgradeIT` should be that release.
- Nothing replays a release's log against its recorded results. The fixtures' logs are applied, and their outcomes checked.
- A deploy of a program that needs the new release is not refused while releases are mixed.
- Converters stay where their data is read, and not in one package for each format. Eight are classes of their own: `ViewConverter`, `AppendConverter`, `OldAnswerLimit`, `OldFailures`, `OldCalls`, `OldRewinds`, `OldNotes` and `OldCounts`.
  About 30 further files have a branch. Most of those convert nothing: the old release did not record a fact, such as when a tuple was put, and live code must treat it as unknown for as long as that workflow runs.
  Moving them would take an explicit "unknown" in each such field, set by one reader of journals and checkpoints.
