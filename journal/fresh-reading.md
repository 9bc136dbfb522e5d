# A fresh reading

**Problem.** The code was written by those who knew it, and then bent for speed. So someone who had written none of it
read `continuations`, `api`, `verification`, `cli`, `client`, `testkit` and the example programs, and followed one purchase
through `node` and `core`. Of `replication` and the rest of `core`, only what that and the moves below needed was read;
`http` and the stubs were not.

## Values that came back changed

The codec rebuilds the JDK's objects from what their public methods tell. For each type the question was: can a program
tell the rebuilt one from the first? It could in four ways, none of which a test had met.
Each now has a test that failed before its fix.

| Value | After a restore | Now |
| --- | --- | --- |
| A class without a package named `Stack`, `Set`, `Map`… | The JDK's class of that name, since checkpoints leave out the JDK's packages. A `ClassCastException` followed. | Its name starts with a dot. |
| `Pattern.compile("a(?i)b")` | Matched `Ab`: `flags()` tells those at the pattern's end. | Not saved, unless it is a constant. |
| `Locale.of("en", "USA")` | `en` | Not saved. |
| `BitSet.size()`, `StringBuilder.capacity()` | Whatever room the new one has. | Refused at deploy. |

A value that is not saved costs a checkpoint and no answer. The checkpoints' version is now 2, so those of older builds
are skipped, and their workflows replay from the start once. This was reading and no proof: a fuzzer that compares
restored runs with straight ones over the whole allowlist would be the next step.

## Two mistakes that a deploy now finds

[The rehearsal](rehearsals.md) had left a misspelt `--service` and a channel's record that cannot travel as JSON, "since
nothing knows which services a program calls". But its bytecode does, wherever it spells them out, as nearly all do.

| Option | Why not |
| --- | --- |
| Look at the `static final` channels and operations | It misses private channels and those made in a method, has no line to name, and cannot tell whether it has seen every service. |
| Refuse when the program is loaded | A stored program must go on loading under a newer build, or its workflows are stranded. |
| Refuse every `--service` that the program does not call | Services belong to the cluster. Our own benchmarks give one list to all their programs. |
| Refuse every service without an address | Tidewell needs no auditor unless it negotiates. |

So the loader notes the literal arguments of each call of the API, and a deploy's `ProgramLinter` reads them. An unused name
or a missing one is a warning, and both together are refused. The worse case of the same slip was in `restore`: with
`--service bnak=…`, a drill called the real bank. That is refused too.

## Shape

| Was | Is | Why |
| --- | --- | --- |
| `core.space`, 3,000 lines | `space` and `space.leader` | "Replicated state and leadership are kept apart" was a habit. Now the leader sees only the methods of the holds that read. |
| `replication`, 4,700 lines | `host`, `store` and the rest | Neither needs MicroRaft or a leader. One call led the wrong way, from `Tombstones` to `ElectionGuard`; what both needed is `LogEnds`. |
| The checker's `Footprint` | `WorkflowEffects` | In `core` a footprint is a position. |
| Three `Traffic`s in `verification` | `Traffic`, `ClientLoad`, `Packets` | They were a load's shape, the simulation's clients, and a filter. |
| `Cores` and `Sandbox` each ran commands | `Commands` | The same code twice, and neither's job. |
| `bench soak` dropped `--node-flag` | It adds its own to them. | |

ARCHITECTURE.md had the ack answer the `PUT`. That is answered with 202, and the ack goes to a `GET` that waits.

## Left alone

- **A package for the guard** (`Guard`, `ElectionGuard`, `Leadership`, `Engine`…) was tried. The dependencies do run one way,
  but `Replica` and `ProposalBatcher` reach into ten of its fields, which all turned public. That is no door.
- **`core.workflow`**, 3,500 lines, is one knot: the interpreter, its tree of branches, their waits and queues all know
  one another. `binding` and `matching` are the cuts that it has.
- **`Router` (380 lines) and `Run` (360)** each have one job.
- **Two searches for the sustained rate**, `Bench`'s and the peers'. Their strides differ, and the published figures rest on them.
- **The codec's own varints.** Protobuf has them, but `continuations` depends on ASM alone, and they are twenty lines.
- A search for repeated lines found, outside the experiments, only look-alike signatures, options and translations, and a
  dozen lines in the two disks. A search for members that nothing names found none.

**One gap in the checker**, since closed. `MAJORITY` looked at a commit's home, the control group and the shards that it changes,
but not at those that it only observed. The models already tell the observations, so it now counts their shards too.

## A second reading

Another reader took `http`, the stubs, and all changes since `304630d`, and found no wrong answer. These were the suspects:

| Suspect | Why it is sound |
| --- | --- |
| The prelude shares a JVM with a real node | Its disks, network, clock and programs are its own. What is static in the code that both run is constant, kept by class, or kept by thread. |
| Replication reads its messages in place | Each frame has an array of its own, which is never used again. |
| Workflows are written ahead of the save, so replicas write at different times | A key's last write before a save is always the workflow as it then is, and a save is all that is compared or sent. |
| A declined call is offered again | Only if the operator says that the service may be believed, and never once its answer has begun. |

What it found in the tests is in [changed-tests.md](changed-tests.md).

## Ten files at random

After the renaming, a reader who knew Raft and two-phase commit, and had seen only the five promises, drew ten files of `core`,
`replication` and `node` with `shuf`, once. Each was read alone, and the account was then checked against the code around it.

| File | What it does, as first read | Not understood at first reading |
| --- | --- | --- |
| `DiskFailure` | Halts the process after a disk error | Nothing |
| `Digests` | SHA-256, with one digest for each thread | Nothing |
| `Role` | Four ordered levels of access | Nothing |
| `AdminRoutes` | Maps operators' HTTP routes to `Admin` | `vouch`, `found`, "origin", and what a "piece" is a piece of |
| `Term` | Stamps, batches and proposes one leader's commands | "Shard time"; "A split can end this object while the Raft term continues" |
| `RequestAuthorizer` | Checks origin, host and token | `couldBeASite`; a token's "holder" |
| `ServiceConnection` | Closes an idle connection before its server does | `keeper` for the `Owner`, `trustFor` for a timeout, `offerAgain` |
| `Activity` | Adds up the shards' recent rates | `Pulse`; whose "answer"; "a new leader has seen too little" |
| `Revocations` | Parses the list of revoked tokens and certificates | "What a file revoked says"; "holder" |
| `StackSample` | Tells whether a thread can safely be stopped | "Guarded thread", "the call", and a boolean named `programs` |

**The purpose of all ten was understood. Only three had no name or sentence that needed a second reading or another file.**
Those of the other seven are now renamed or explained, but for the paths `/v1/admin/vouch` and `/v1/admin/founding`, which clients use.
The draw had no file of `replication` and none of the commit protocol, and its files are short, so it says little about the hardest code.
If it is typical, most files that were not drawn still have such a name or sentence.

## Ten more files at random

Another newcomer repeated that at `d129c86f`, with one draw from the production files of all modules. The accounts were written down
before the glossary was opened.

| File | What it does, as first read | Needed a second reading |
| --- | --- | --- |
| `AdminRoutes` (again) | Maps operators' HTTP routes to `Admin` | Whether "it serves nothing" meant the origin or the cluster; `changeShared`; the paths `founding` and `vouch` |
| `Load`, of the Raft experiment | Offers load in an open or a closed loop | Its `Lane` is a group's queue, and not the glossary's thread |
| `Disk` | A log and a state, as ordered maps with asynchronous writes | "Generation" and "head", never defined; "this start"; "refilled"; "a copy takes as long as the state is large"; "exposes an old copy"; the subject of `writesLost` |
| `AnswerIntake` | Proposes answers, and shows them to the worker early | "An append in the log", first taken for Raft's; too late for what; why a refusal calls `confirm` |
| `Bag` | A multiset with lazy indexes | "The one that makes enough copies"; `enter`, which also removes |
| `CallSenderMonitor` | Has the calls of a dead process taken over | `Owner` and `Sender` for one thing; `handovers`; "whose owner is nobody" |
| `ReplyToken` | Encodes a call's key and its workflow's id | Nothing |
| `StartIndex` | Lists workflows by state and start time | "One save out of date"; what overwrites what in `restore`; "with its id, that is enough" |
| `Pattern` | Selects tuples by their fields | "From the tuple inwards"; "passes it if it is an `Is`"; "none to give"; "gives each method reference a text" |
| `Documents` | Writes responses as JSON | No sentence, but `holds`, `rewinds` and `weight` had to be guessed |

**The purpose of all ten was understood, but only one had nothing to guess or to read twice.** The glossary confirmed the guesses at
*rewind* and *hold*, and half of that at *home*: that it also coordinates the commit does not show in these files. It lacked *append*, *owner*,
*handover*, *generation*, *head* and *mark*, and now has them. One guess was wrong: `handovers` counts reassignments of calls, and not moves of
the workflow. `weight`, a shard's load, was not guessed at all.

The sentences above are rewritten. No name was changed, and the experiment was left as it ran. This draw too had no file of the commit protocol.
Seven of ten files had an unclear sentence, so many that were not drawn still will.
