# Timings, invariants, and a node that explains itself

An outside reading found three things. An ordinary failover logged nothing. `core.commit` checked no invariant. And timeouts
were spread over dozens of classes, so that nobody could say which relations between them mattered.

## One record of timings

`core.port.Timings` is a record of nine areas, such as Raft, commit and requests. At 6ab53d56 they hold 128 timings and the lengths of seven ticks, each with its unit
and reason. 116 are settings of their own, and 12 are derived. The constructors check 31 relations. Half of the simulation's seeds draw each of the 116
between a quarter and twice its production value, and draw again if a relation breaks. So the relations are written once.

| The form of an area | |
| --- | --- |
| A record | The first 20 timings had it. Each was written four times: comment, component, value and range. With 128 positional `long`s, two would be swapped unnoticed. |
| A map from an enum | Not tried. A derived value would have no natural place. |
| **A class of final fields**, `public final long permitMillis = vary(250);` | Chosen. One line is the name, the value and the variation, like FoundationDB's knobs. |

| How a class gets them | |
| --- | --- |
| A parameter of each constructor | Not tried. It adds a parameter to some twenty classes and to all that build them. |
| Static fields that a test sets | No. Seeds run on several threads of one process. |
| **`Loop.timings()`** | Chosen. The loop is already the source of time and chance. The few classes without a loop are given their area. |

These are the `static final` constants outside the record that are a `Duration`, or have `MILLIS`, `MICROS`, `NANOS`, `SECONDS` or `TICKS` in their name:

| Commit | `core` and `replication` | With `node` | In the record |
| --- | --- | --- | --- |
| d5e6845 | | 173 | |
| 047456c6 | | 225 | 20 |
| 5d74040b | 166 | 226 | 21 |
| 6ab53d56 | 29 | 89 | 135 |

137 constants moved, and 23 of them were merged with another that meant the same. Six were "a pause before asking again", and four were a request's timeout.
No production value changed. The 16 seeds with production values that we compared have the same digests before and after.
**We deleted no timing**: none guarded a mechanism that was measured and showed no gain, though most have never been measured alone.

| What stays outside | Count | Why |
| --- | --- | --- |
| Promises to users: a snapshot's life, an outcome's retention, CPU limits, a trigger's backoff and missed times, a detached call's timeout | 9 | They are not tuning |
| The periods of log lines and metrics | 7 | No protocol reads them |
| Bounds against overflow, a scale, zero, the shortest timer and MicroRaft's scaled clock | 8 | They are arithmetic |
| The two settings for absent nodes | 2 | The simulation already varies them with the cluster's shape |
| When the state machine writes a workflow or closes a segment of deltas; the drift of a distance | 3 | The first two are applied from the log, without a loop. The third is a weight |
| `node`: sockets, TLS, HTTP clients, sandboxes, the event loop | 60 | The simulation replaces that code, so it could not vary them |

The seven ticks are fixed. They are the units in which the other timings of their area are counted, and MicroRaft's scaled clock ties down the heartbeat.
All nodes of a seed have the same timings, so nothing tests an upgrade that changes one.

**We expected the varied timings to find bugs, and they found no new kind.** With 20 timings, 8 of 4,600 seeds failed, all with a change feed that never
answers, which the production values had already shown. With all of them, at 6ab53d56, 2 of 15,000 failed, both with varied timings. No range was narrowed.

- Seed 300453: a new shard lost a replica for good before its first election. It was known from production values, and [is fixed](bugs.md).
- Seed 317486: a group of five dropped a voter that was cut off, after 2 s instead of 8. It then lost two of the other four for good, before
  the replacement could vote. A longer cut does the same with the production value, so no relation would prevent it. See [four voters and two lost disks](old-disks.md#four-voters-and-two-lost-disks).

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
[Operating](../docs/monitoring.md) has the lines.

- A leader that won again said that it "knew of no other", and so did one that was handed the lead within a tick. There is now a
  cause `reelection`, and a hand-over is named even if the predecessor is not known.
- The gauge of sync time read 0 on an idle node. There is now a counter of the time spent in syncs.
- When all nodes stopped at once, they handed the leads back and forth, through about 18 terms in a second. A stopping node now offers
  no lead to a node that it has seen lead since it began to stop, and does not wait for a lead that nobody can take. Refusing to take over
  would be simpler, but each unanswered offer holds up the group's commands for 400 ms, while the nodes need them to record their last calls.

## What was deleted or moved

`practiceEntries` was already gone. Vert.x is not in the production archive. It remains in the load driver, Tidewell's stubs and the
comparison with Restate, and as an independent peer in tests of HTTP.

The five classes that adapt MicroRaft are in `replication.microraft`. Five classes of the guard still read MicroRaft's message
types. They use the guard's state and it uses them, so moving them too would make a cycle.
