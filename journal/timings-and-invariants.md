# Timings, invariants, and a node that explains itself

An outside reading found three things. An ordinary failover logged nothing. `core.commit` checked no invariant. And timeouts
were spread over dozens of classes, so that nobody could say which relations between them mattered.

## One record of timings

`core.port.Timings` has 20 timeouts of Raft, the failure detector, commit and the worker, each with its reason. Its constructor
checks nine relations. Half of the simulation's seeds draw each timing between a quarter and twice its default; Raft's timeout
is drawn from 400 to 1,200 ms.

| How a class gets them | |
| --- | --- |
| A parameter of each constructor | Not tried. It adds a parameter to some twenty classes and to all that build them. |
| Static fields that a test sets | No. Seeds run on several threads of one process. |
| **`Loop.timings()`** | Chosen. The loop is already the source of time and chance. Only the failure detector, which all lanes share, is given them directly. |

**The count is a miss.** These are the `static final` constants in `core`, `replication` and `node` that are a `Duration`, or have
`MILLIS`, `MICROS`, `NANOS`, `SECONDS` or `TICKS` in their name:

| Commit | Constants |
| --- | --- |
| d5e6845 | 173 |
| Before 047456c6, with resharding, triggers, the change feed and sandboxes | 251 |
| 047456c6 | 225, and the record's 20 |

Most of the rest are periods of polling, deadlines of the API and of admin jobs, and limits of the shell. Some are protocol
timings that should follow: Raft's heartbeat and election rounds, which MicroRaft's scaled clock ties down, the control group's
heartbeats, the relay's ticks, and the timeouts of copies, splits, watches and snapshot reads. The simulation varies none of these.

**We expected the varied timings to find bugs, and they found none.** Of 4,600 seeds before the merge, 8 failed. All 8 were a
change feed that never answers, which seeds with the default timings had already shown. With that fixed, 3,000 seeds
from 10,001 passed at 047456c6.

## Invariants

| Where | What is checked |
| --- | --- |
| `Coordinator` | An attempt begins once, is decided once, and is settled only after its decision |
| `PreparePhase` | Each vote was asked for; a commit has all its holds; no abort follows a conclusion |
| `DecisionSender` | No attempt begins below a low-water mark that was sent; a shard is told each decision once |
| `Attempts` | Only a decided attempt is forgotten |
| `Holds`, `Escrow` | A hold is added and released once; its claims are true when it commits; a channel's sums end with its last hold |
| `Run` | A program does not run on while it commits |

A broken invariant stops the node, and one that breaks while the log is applied stops every replica. So an invariant must not rest on
what a packet says. We left out two for that reason: that a commit finds its hold, and that a freshly fetched position is above
the shards' timestamp caches, which hold the positions that readers name. The check of claims at first counted each pattern in the store,
which `StoreWorkTest` caught: 900 operations where it allows 800. It now uses only counts that are in memory. We did not measure the CPU time of the checks.

## The states of a run

`Run` had nine booleans. Six are now three enums: what the home knows (running, parked, committing), whether it can take a step
(ready, awaiting, stopped), and its place in the worker's queues. One enum for all was the first idea, but the three vary
independently. The other three booleans are two pending requests and a mark on the current step, and are not states.

The coordinator and the worker have seven story files each, under `stories/` in the test resources of `core` and `testkit`.

## The regression seeds

`FoundBugsTest` ran 16 seeds that had once failed. We put three of their bugs back, and ran the nine seeds that had to do with them or
with a founder's head start, on the default timings. **All nine passed**, while a direct test failed for each bug. So the seeds are
deleted. We did not repeat this for the other seven.

| Seeds | The direct test |
| --- | --- |
| 19, 287 | `FoundBugsTest.anAnswerThatComesAfterItsWorkflowHasFinishedIsSaved` |
| 60, 236 | `PlacementTest.aLostNodeIsNoReasonForAControlGroupOfFive`; new: `ReplicasTest.aFounderThatIsHandedTheLead…` |
| 660, 1063 | `FoundBugsTest.aPongForAnEarlierStartSaysNothingOfWhoIsThere` |
| 1398 | `FoundBugsTest.aLateReportOfABrokenConnectionLeavesTheCallWithItsNewOwner` |
| 2140, 2985, 3875, 5132, 14394 | `ReplicasTest.aSilentVoterIsKeptWhileAnotherBarsTheNewcomerAnyway` |
| 121917 | `FoundBugsTest.anAppendThatWasRefusedStaysRefusedWhenItsAnswerArrives` |
| 503042 | New: `FoundingTest.aNodeThatKnowsOnlyDeadPeersIsContactedByTheNewOnes`. Only the seed had guarded it, which is to say nothing had. |
| 716247, 748435 | `FoundingTest.aNewNodeThatCannotReachItsSeedIsLetInByAnotherMember` |

## What the log lines showed

We overloaded three real nodes, cut a link, killed and wiped a node, added one and drained one, and read the logs and the metrics.
[Operating](../docs/operating.md#monitoring) has the lines.

- A leader that won again said that it "knew of no other", and so did one that was handed the lead within a tick. There is now a
  cause `reelection`, and a hand-over is named even if the predecessor is not known.
- The gauge of sync time read 0 on an idle node. There is now a counter of the time spent in syncs.
- **Not fixed:** when all nodes stop at once, they hand the leads back and forth, through about 18 terms in a second.

## What was deleted or moved

`practiceEntries` was already gone. Vert.x is not in the production archive. It remains in the load driver, Tidewell's stubs and the
comparison with Restate, and as an independent peer in tests of HTTP.

The five classes that adapt MicroRaft are in `replication.microraft`. Five classes of the guard still read MicroRaft's message
types. They use the guard's state and it uses them, so moving them too would make a cycle.
