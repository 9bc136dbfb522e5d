# Upgrades in place, and a read-only mode

## The problem

A node refused any data folder or peer of another format. So each change of format meant a backup and a restore, and nothing kept the old
cluster from confirming commits after its backup.

## When a format is switched on

Only the last was built.

| Option | Why not |
| --- | --- |
| Negotiate for each connection | Covers messages, but not a log entry, which every present and future replica must read. |
| An operator's command | Easily forgotten. `--max-format` gives the same control to those who want it. |
| Switch on as soon as all nodes have reported | A node may restart under the old build between its report and the switch, and apply new entries before it hears of it. |
| **Two steps: required, then written** | Chosen. When the first new entry is written, every node has a view on disk that its old build refuses. |

An old copy of a folder, under an old build, has no such view. It exits when it is sent one, and a shard that meets a command which it
does not know stops before that.

## Read-only

| Option | Why not |
| --- | --- |
| Refuse at the gateways | Timers and responses still drive workflows to their commits. |
| Stop handing out positions | Reads and the backup need them too. |
| A flag in the view alone | A new leader with an old view would commit. |
| **The view asks, and each shard logs it** | Chosen. The command returns when every shard has logged it and has no write open. |

Every commit begins with a worker's append, so holding those back is enough. They wait in memory, and go on at `--undo`.

## Evidence

The read-only mode adds a command to the shards' logs and a record to their state, so it is format 4, and the first user of the mechanism.

`UpgradeIT` takes three nodes from 3 to 4 under 60 purchases a second, with one node put back half way. A node under `--max-format 3`
stands for the old build. It then makes the cluster read-only, restarts a node, backs up, and gives the whole history to the checker.
No position between the two ends of that time belongs to a commit. `ReadOnlyTest` checks the same in virtual time, while nodes are killed.

## Two real builds

`--max-format` cannot show what a new build does differently without asking the switch. So three nodes were also taken by hand from
`3f8253a`, at format 3, to a build at format 5, under 100 purchases and 50 reads a second, with one node put back half way.

The first two runs kept every promise, but purchases waited up to 17 and 25 s. [The new build had changed the numbers of attempts](bugs.md#a-review-of-the-protocols)
without the switch. After the fix, in one run on a busy machine that also resharded from 4 to 8, nothing was refused, every promise held for 8,818 commits,
and answer-to-ack had a p99 of 232 ms and a maximum of 733 ms. The old build then refused to start. No automatic test runs two builds.

# One stop of all nodes, and converters in place of gates

## The problem

By format 8 there were 44 named gates, each with a second code path, and four encodings of values. Nothing tested them against an old build:
the old node in `UpgradeIT` was today's, held to format 3. Only three commits are releases (d5e6845, ed741bd2 and c80dc072), and the rule of
rewinds would have needed two interpreters for a rolling step.

So the step to format 9 is one stop of all nodes, all gates are gone, and the two steps above are kept for later (`FormatSwitchTest`).

## Where old forms are known

One class for all of them would have had to see the inside of five packages in three modules. So each kind of stored thing has one converter,
at the place where it is first read.

| Stored | Converter | Why a crash does no harm |
| --- | --- | --- |
| File names | `FolderConverter` | It only renames, and is done again. |
| The view | `ViewConverter` | A pure function. The node's record is replaced atomically, before any replica opens. |
| A state's head | `Lineage` | A pure function, which the next save stores. |
| A backup's entries | `ImageConverter` | Part of the command that loads the piece. |
| A workflow | `WorkflowConverter` | One compare-and-set in the log. |

Logged commands and stored records are not rewritten. A field that they lack has a safe meaning, and the fixtures' logs are applied whole to show it.
That was [not enough](bugs/old-log-undoes-a-commit.md) for an append that asks for a call again, so `AppendConverter` applies those.
Checkpoints and notes of format 8 are still read by a few inert records in `core.workflow`, and two branches in `CallTable` and `Delivery` serve d5e6845's backups.

## Replicas must not diverge

I had assumed that a clean stop leaves no log to apply. The first fixture had no state at all: a stop does not flush, and a quiet replica
flushes every 30 s, each at its own moment. So after any stop, one replica applies with the new build what another applied with the old.
The new build stores other bytes, for example a call's facts, and a follower would then take its leader's diffs on another base.

| Option | Why not |
| --- | --- |
| Keep every old command's bytes exactly | That is the gates again, for ever, and no test shows that it holds. |
| Demand that all logs are applied before the stop | The releases cannot do that, and a node may have been down. |
| Log a marker, at which all copy the first leader | If that leader's disk is lost just then, nobody has the chosen state. |
| Log a digest, and copy on a mismatch | The same, with a scan of every state as well. |
| **Name each state by the last index that old code applied** | Chosen. Diffs and chunks carry it. A follower that differs applies the log itself, and copies its leader. Any replica can lead meanwhile. |

It costs up to one copy of each follower's state, and none where the indexes are equal, as in a cluster that was read-only for half a minute.
`LineageTest` plants a difference. Without the check, 10 of its 11 cases end with different states.

## Workflows

| Option | Why not |
| --- | --- |
| Keep the old encodings | 47 tests of an edition in 30 files, so that old programs keep their bugs. |
| Run them under today's rules, unchecked | A changed event would pause as `diverged`, and a changed request as `conflict`. That is safe, but the message would tell the operator to waive a deed that is then sent twice. |
| A migration's check, on the same program | It refuses a program that fails straight after its journal. A workflow is loaded because an answer has come, and may rightly fail on it. It also rewinds to the first count. |
| A sweep at the first start | A million parked workflows would all be replayed at once, and the check at a load would still be needed. |
| **A check of its own, at the first load** | Chosen. The worker then replays once more, and takes its own checkpoint. |

A workflow that was never rewound must derive all its calls again. In a rewound one, a call that was cut off cannot be told from one whose bytes
have changed, unless it is open while the program asks for an unknown one. The rest is left to the gate on deeds.

The dry run reads a backup, since all three releases can take one, and their HTTP exports lack the open calls' facts. It checks workflows of every encoding.

## What the fixtures showed

- d5e6845 took any status for an answer to an after-commit call, so its fixture keeps those calls in flight.
- `fermata up` ran the commands in `cluster.json`, and so would have started the old build again. It now makes them anew, once.
- Of 11 running workflows of ed741bd2, the one with `[B@120` in a request is paused, as planted. In d5e6845's busy backup, so is the one with `10.50`.

## Under load, from the real builds

All on three cores of a busy machine, with the audit's judges.

| Run | Result |
| --- | --- |
| `upgrade` from c80dc072: 11,054 workflows, one node upgraded early and one killed, then a resharding and four more faults | Every promise was kept. One forgery was not caught, since the scene then had a single restart. It got two rounds more. |
| `upgrade` from ed741bd2, with those rounds: 18,101 workflows | No workflow was paused as `upgrade`, `diverged` or `conflict`, and no promise of safety was broken. The run **failed**: its six minutes ended in the last reads, with about 15,300 outcomes asked for. The README gives that part ten. It was not run again. |
| `parked` from c80dc072: 2,858 cases, 1,044 rewinds | Passed. The old program has no questions, so hundreds of its rewinds end in `conflict`, whether the workflow began before the upgrade or after. |
| One node of ed741bd2, resharded and read-only, with 2,000 parked workflows that were all answered at once | All were converted and committed in 3.8 s, with no call sent again. The old build then exited with 1, and said why. |

Three earlier runs failed on the audit itself: it asked ed741bd2 for stamps, held old notices to the new headers, and had a forgery that needs questions.

## One JDK

A replay depends on the JDK's hashes, formats and Unicode tables. The check is in the peers' hello, beside that of the release.
In the view, it would have stopped a node's heartbeats, but not its replicas or its workers. Updates of one feature release may be mixed,
or a security fix would take a stop of all nodes.

## Who owns a workflow's name

| Rule | Why not |
| --- | --- |
| The declaring class | Renaming a class would need a flag. |
| Any class that both JARs have | Two teams share libraries. |
| **The declaring package** | Chosen. `--replace TYPE` moves it. Two programs in the unnamed package count as one. |
