# Bugs that a check found

| What | Found by | Fix |
| --- | --- | --- |
| A group with two lost voters had them replaced in two moves, and the first escaped the limit on moves at once. | `PlacementTest`, a lost zone of 100 nodes | The planner judges spares by the group as it was before the plan. |
| A new control leader began the 20 s wait for lost nodes again, in the middle of their rebuild. | Timing a lost zone of 9 nodes in virtual time: 45 s, now 28 s | The view records which nodes are lost. |
| `EnumSet.copyOf` was taken for `Set.copyOf`, and the rewritten class failed to verify. | Rewriting 2,983 classes of real libraries | A stand-in must have the same result type as the call. |
| A lambda cast to `Serializable` threw, and a restored exception gave other checkpoint bytes than the original. | `EveryWaitTest` | Lambdas keep that marker; the exception's file name has one identity. |
| Sorting 100,000 numbers with a comparator ran out of budget. | `BudgetTest` | Boxing is priced apart from other calls of the JDK. |
| The first match on a field of a large channel kept the loop busy for seconds, longer than an election's timeout. | Timing it on RocksDB with 100,000 tuples | Indexes are built through the log in short steps (`indexes-on-demand.md`). |
| A new leader whose only live follower was far behind never committed. MicroRaft counts a leader's own sync only for entries that it sends itself, and the guard had sent them. | The story for `DISTRUST_DISKS`, which failed in the wrong way; 280 random seeds had missed it, as they healed every node | The guard sends only committed entries unasked. Every seed now ends by demanding progress with a minority cut off. |
| Two followers that missed a dead leader in the same tick split the vote: 934 ms to a new leader. | `ReplicasTest` | The one with the later name drops its pre-vote. |
| About a thousand elections without a commit filled MicroRaft's ring, and the group never committed again. | A bug planted in the founding of groups | `ROOM_FOR_NEW_TERMS`. |
| A large append was sent again every 100 to 200 ms to a follower that was only slow. | Reading the code after an overloaded benchmark collapsed | The leader asks whether it arrived. |
| No outside call over HTTP/1.1 was ever sent: asking such a connection about GOAWAY throws. | `HttpCallTransportTest` | Only HTTP/2 connections are asked. |
| Nonsense after an HTTP/2 preface let any client write errors into a node's log. | `BadInputIT` | That logger is off. |
| A join undercounted a tuple that was both staged and committed, failed, and made a claim that was false from the start. | `ClaimsTest`, seed 2918 | `CopyAssignment` goes by the highest count that any part has seen. |
| A client that dropped an HTTP/2 connection stalled its lane, since Vert.x tells every open stream of every failed write. Other clients then gave up theirs, and the cluster never recovered. | `bench sleepers`: about 13,000 of 1,000,000 answers were taken in four minutes | `FailedWrites` turns them into one close. After a reset with 20,000 waits and 40,000 unread answers, a probe took 0.2 s, and before over 25 s. |
| A debugger could show no variable of a frame that had been resumed, since its dead locals were not restored. | `jdb` on `fermata replay --debug` | A replay loads the program with frames that keep every local. |
| An answer to a call that a commit had promised, coming after a 202, changed a finished workflow in memory only. Replicas then gave different receipts. | Simulation, seeds 19 (`ONE_STATE`) and 287 (`ONE_LOG`) | Every command marks its workflow as changed. |
| A lost node counted towards the size of the control group, which grew to five with a dead member and no spare. Drains then waited for ever. | Simulation, seeds 60 and 236 | Lost nodes don't count, and a group with no spare for a lost voter shrinks if it may. |
| For its first 1.5 s a founder would not stand, even when handed the lead. Each offer only unseated the leader, every 200 ms. | Reading the trace of seed 60 | Being handed the lead ends the head start. |
| A pong that answered an earlier start of the asking node was dated by that process's clock. A dead owner's once call was then never declared lost, or a live owner's keyed call was sent twice. | Simulation, seeds 660 (`FINISHES`) and 1063 (`FETCHED_ONCE`) | A ping names the start that sent it. |
| To admit a newcomer, a leader dropped any leaving voter that had been silent for 1.2 s, even while a dead one still barred the way. The even group that was left then lost its majority for good. | Simulation, seeds 2140, 2985, 3875 and 5132; seed 14394 showed that the first fix was half of one | It waits 8 s, and only if all who stay are answering. |
| A late report of a broken connection took a keyed call away from its new owner, which had already sent it. | Simulation, seed 1398 (`FETCHED_ONCE`) | Only the owner's report counts. |
| A node that had been silent long ago, and not pinged since, counted as gone the moment that it owned a call again. | Reading `Pinger` for seed 1398 | Old silence makes it suspect, not gone. |
| A node that was cut off held its clients' requests for 10 s, and long polls for up to 70 s, while other nodes had the answer. | `chaos`: waits as long as the partition, though the leaders had moved | It answers 503 once the home has been out of reach for longer than an election takes. |
| A stopping node had one deadline for its calls. On a busy cluster, calls whose intents were slow to be recorded left just before it, and were lost. | `RollingRestartIT` | A service's time counts from the last send, and the cluster gets 20 s (`backup.md`). |
| Six kinds of well-framed packet halted a node, and one of them reached the log and would have halted every replica. | Jazzer, target `packets` (`locking-the-doors.md`) | `customs` checks a packet's shape where it enters a lane. |
| A reply with a made-up token, which needs no credentials, was written to the log with its body before it was refused. | Reading the way of a reply for a secured cluster | The home's leader refuses it itself. `SecurityIT` searches the nodes' files. |
| The reply token of a call gave away those of later, equal calls from the same branch. | Reading `Keys` | Later keys derive from the secret too. |
| A seed's story differed between two runs when a warning in it had a stack trace, which named the line that began the run. | `SimulationTest`, seed 7 | A story has the exception without its stack. |
| A founder that had only followed in an idle group forgot, on a restart, that the group had ever committed. It then took two wiped replicas for fellows that had missed the founding, and went on without a vouch. | `FoundingTest`, in the first run of all the tests together | The first commit that a replica learns of is written to its disk. |
| An append that rested on an answer which a failover had lost was refused, and its delayed repeat was accepted once the answer came again. Its call then belonged to a worker that never heard so, and the workflow hung. | Simulation seed 121917, one of 50,000 | A refusal moves the revision on, so it is final. |
| A snapshot's 30 s ran from when it was taken, so a first page that waited 8 s left its reader only 28 s. | The independent check | Snapshots are kept for 45 s. |
| Tidewell's reports shared the approver's timeout. One ran out during a loss of majority before it was sent, and the purchase committed without it. | The independent check | Reports have no timeout. |
| With more nodes than replicas, one zone led every group. | Printing the charter of 300 nodes | Ties go to the zone that leads least (`three-hundred-nodes.md`). |
| Pings grew with the load on the control leader, and with the cluster on every leader. | Counting segments on 27 machines | Two confirmations are out at most, and a node that owes answers is pinged only when silent. |
| A leader or worker that only some nodes can reach stalls the others until that ends. | The fault runs on 300 machines | Packets take a detour (`failover.md`). |
| A shard with two live followers elected nobody for 12 s, once. | Freezing its leader on 300 machines | **Cause not proved.** A bad link between the followers gives such waits in virtual time, so requests for votes are now repeated (`failover.md`). |
| A connection in the instant between binding the HTTP port and serving it is closed, and left a stack trace in the log. | The contract tests' search of the nodes' logs, on two cores and on a busy machine | Only the log: `EarlyBirds` drops that one warning. The connection is still closed, and the client asks again. |
| A worker that had heard of a newer revision loaded again and again, without a pause, from a deposed leader on its own thread. In a node that spins until the leader steps down; in the simulation time stood still. | A simulation seed between 220,001 and 230,000, which never ended | It waits 50 ms before it asks again. Those seeds now take that path 24 times, and end. |
| Just after a start, `/v1/cluster` did not name a leader among three replicas for every group. The response was not kept; by the code, a lead that changed hands between two replicas' reports was in neither. | The independent check, at bea85e2 | A survey asks such a group again until its deadline. |
| A late copy of a request to take over a lost owner's calls took those that the owner, only suspected, had been given since. Their heir had stopped listening, so if the connection then broke, a keyed call stayed unsent until its timeout. | Reading; then `ReclaimTest` showed it in three ways | A takeover names how many there have been, so it counts once. A broken connection no longer changes who was given a keyed call. |
| A program that put or sent a list holding one long string many times ran its node out of memory: the values were counted, but not their bytes. | Reading the encoder while making it cheaper; 100,000 times 100,000 characters then showed it | `JsonWriter` stops at 16 MiB, and the workflow fails alone (`RunawayTest`). |
| **A lost write.** A group of two voters promoted its learner unknown to one of them, and committed with it. The other came back with a blank disk, and the two were unanimous without the learner. | Reasoning about a runbook entry; then a story in `RulesTest` | [An even group's unanimous vote also needs its learners](old-disks.md#half-of-an-even-group-is-not-enough). |
| **A lost write.** A replica that had left its group and was taken back voted with its empty disk. With a member that had slept through the move and one old disk, that was unanimous. | Reading; then a story in `RulesTest` | [It remembers where its log ended](old-disks.md#a-replica-that-leaves-is-a-lost-disk-too). |
| An operator's vouch lasted as long as the process, so a later loss of most disks was passed over in silence. | The same | It ends with the group's next commit. |
| A check without a position left no footprint. A commit to one of its channels could then take a position below an earlier commit to another, so a call had left on a view that no position ever had. | Reading; then `TimestampCacheTest` | Such a check raises the footprints of all its channels to the latest among them. |
| HTTP/2 frames that a client sent before its upgrade was accepted could take the stream that the first response needed, and one request was then never told that it had ended. | The `sessions` fuzz target, after 45,000 inputs | The decoder hands over what it has left only once that stream exists. |
| An HTTP/2 service that says goodbye after 1,000 requests, as nginx does, dropped the calls on their way. With Node's server set up so, 94 of 2,000 purchases lost a once call, and nothing was at fault. | Calling other people's servers | A pool learns that number from the first time, and leaves at half of it. What such a server says it has not taken is still not sent again. |
| An HTTP/2 connection whose other end had vanished kept getting calls until TCP gave up. | Reading; then `OddServicesTest` | It gets no more once it has been silent for a whole call's patience. |
| A client that kept its HTTP/2 window shut could make a node hold any amount of responses. | Reading | Beyond 128 MiB on a connection, further responses are reset (`ServerTest`). |
| A diff with a right checksum but an older format halted the follower that got it. | The `packets` fuzzer, with a corpus from before the format changed | It is dropped, like a damaged one. |
| Each compaction of the log deleted some 400 MB at once, which held up every sync on the machine for 30 to 90 ms. | Timing each sync at 3,000 purchases a second | Files go 4 MB at a time ([waking less](waking-less.md)). |
| A lane that had heard from another lane of its own node took that node for a possible relay. Its scouts were refused as malformed, and a way round a broken link was found later. | The independent check, in the nodes' logs | Packets between lanes make no way. The simulation now fails on any packet that customs refuse, and showed this at seed 2. |
| A made-up wake with a start and no revision had its worker append for ever, a log entry each round trip. | The `packets` fuzzer ran out of memory, in three of four runs | No home sends such a wake, so it is dropped. |
| A node whose link to the control leader was broken for good, and whose other peers had all been replaced, never heard of the newcomers through which it could have gone round. | Simulation, seed 503042 | The nodes take turns to call on those that are missing. |
| A node behind a hole had too old a view to list the only possible relay. | Simulation, seed 2438 | Any node that it hears from may be one. |
| After a zone's return, its calls reached their service up to 65 s late, and 109 purchases whose approvals missed the stubs' release never ended. | Healing a cut on 24 machines | A connection that acknowledges nothing for 10 s is closed (`OddServicesTest`). |
| After a zone's return, 832 purchases waited 5 to 21 s. | Healing a cut on 120 machines, after the last fix | One connection to a service carried 10,000 calls out and nothing back. [Silent ones are now pinged](scaling-out.md#the-832-purchases). |
| The benchmarks' driver gave up a connection in a flood, and then spun for over ten minutes, as Vert.x told each open stream of each failed write. The cluster had nothing left to do. | `bench overload` at `6220afe`, which gave no result | `FailedWrites`, which the nodes once needed, is now in the driver. |
| Behind a hold that was 2 s old, every waiter was set aside for 500 ms and then asked again. With 3,000 of them that was 6,000 requests a second, which on a starved node may be what kept the holds old. | The independent check's backlog that did not drain; then reading, and `StuckHoldTest` | The longer the line, the longer they stand aside: about 500 requests a second, and 8 s at most. |
| A new node never joined if its link to its seed was broken, although other members called on it. | Simulation, seeds 716247 and 748435 | [A member that knows that seed to be up hands over its view](simulation.md#what-it-found) (`FoundingTest`). |
| **A lost write.** A member slept while its group grew from three to five, and was then unanimous with two old disks. | Reasoning; then a story in `RulesTest` | [The fifth voter waits until all know of the fourth](old-disks.md#five-that-one-member-takes-for-three). |
| Request bodies that were never finished could fill a lane's 128 MiB, and every other request with a body was refused until their connections closed. | Reading; then `BodyAggregatorTest` | Those that have stalled longest are refused instead. |
| An HTTP/2 service's first goodbye, or any restart, lost the once calls that it said it had not taken. | Reading; then `OddServicesTest` | They are offered again, [if the operator says that the service is to be believed](http.md). |
| A class without a package, named like a JDK's (`Stack`, `Set`, `Map`), came back from a checkpoint as the JDK's. The program then met a `ClassCastException` that its first run had not. | Reading the codec; then `CodecTest` | Its name in a checkpoint starts with a dot. |
| A restored `a(?i)b` matched `Ab`, since a `Pattern` tells only its last flags. A restored `Locale.of("en", "USA")` had lost its country. | Reading the codec; then `CodecTest` | Neither is saved, which costs a checkpoint and no answer. |
| `BitSet.size` and `StringBuilder.capacity` tell of spare room, which a checkpoint does not keep. | Reading the codec | They are refused at deploy. |
| On slow lanes, a backlog of 3,000 hot transfers still spent all the time on asking again and being reminded: 162 had ended after five minutes. | The independent check; then `BacklogTest`, in which tasks take time | [Waiting costs less the longer it lasts](hot-tuples.md#a-backlog-that-fed-itself). |
| A restart of eight seconds under load cost a copy of every shard, and a second death meanwhile stalled commits for up to 19 s. | `bench death-at-peak`; then `ReplicasTest` | [The log is kept for a member that is away](failover.md#the-ninth-death). |
| On a node cut off from a service, a keyed repeat waited for a new connection, and arrived up to 20 s after its reply was confirmed. | The independent check, on real machines; then `OddServicesTest` | A repeat that has waited over a second is dropped unsent when a connection has room, and decided afresh through the log. Repeats go ahead of first sends, or a long queue would starve them. |
| A worker was given up while its home had no majority. Twelve seconds later that reclaim was applied, although the worker had since sent the calls again, so they were sent a third time. No recorded answer was fetched again. | Seed 2096122; then `ReclaimTest` | Sending again voids every older suspicion of the sender. |
| A read that was late parsed and hashed all later deltas again, and so made the next one later. | A benchmark that collapsed once; then reading | [They are kept parsed](overload.md#late-reads). It is not shown to be the cure. |
| A worker whose view was older than a deploy knew no address for its service, and failed the call. The workflow aborted without a reason. | Seed 2153688 | The worker fetches the view before it says so. |
| Two runs of one workflow, one of them outdated, displaced each other in a shard's conflict queue, and each asked again at once. On one node that is a busy loop. | Eight of 100,000 seeds never returned, such as 3019579 at `f5c4bf8` | A refused run waits before it asks again (`ConflictRetryTest`). |

## A review of the protocols

Somebody who had written none of it read the code for resharding, the log's files, the counter, stop tokens, repair and pipelining, and
asked of each what the simulation does not model. Only what was reproduced is listed.

The simulation had never combined resharding with a backup, a restore, purging or a large channel, and had never been read-only. Its
disk lost records, but never showed an earlier value in their place. It now does all of that. And no upgrade had ever run two different
builds: `UpgradeIT` runs one build under `--max-format`.

| What | Found by | Fix |
| --- | --- | --- |
| **A lost write.** One damaged frame of the log and a restart brought back an uncommitted entry that a later leader had replaced. The replica applied it, or sent it to a follower as committed. | Reading `LogReplay`; then `ReplacedEntryTest` | [Only entries that lead up to the last term count](damage.md#an-old-entry-in-place-of-a-lost-one). |
| **A wrong answer.** A deposed leader told the outcome of a workflow that had been purged, to the client of a new one with the same id. | The simulation | An ending that is found in the store needs a confirmed leader (`LongPollsTest`). The ack for a client that already waits does not. |
| **A shard committed nothing** while an old build led it after a new one, for 17 and 25 s in two runs. Resharding had multiplied the number in an attempt's id, without the format switch, so the old build's attempts counted as settled. | [An upgrade between two real builds](upgrades.md#two-real-builds) | The new numbers begin when the format is switched on (`SplitTest`). |
| A shard that was written to in every round trip was never split, since the split waited for a moment with nothing left to copy. No backup can begin meanwhile. | Reading; then `SplitTest` | It pauses once it is one step behind. |
| A new shard whose founders had all restarted waited for an operator, and so did the resharding. So did one with a replica that missed the founding, and one lost disk. | Two of 300 seeds | Until it serves, its unanimous vote counts even if most disks are blank. It checks at its activation that it has the whole copy (`SplitTest`). |
| Such a replica and one lost disk stopped a new shard *after* it had got its keys. | One of 2,500 seeds | A copy begins only when all its voters are proven. |
| If a new shard's first leader died within 1.5 s, the others still left the election to it. Keys waited up to 1.7 s. | `SplitTest` | The head start ends with the first leader. |
| A node that had not heard of a resharding failed a backup with "There is no shard 4". | One of 2,500 seeds | It fetches the view first. |
| The steps of a split's copy ignored the lane's budget. | `SimulationTest` | They follow it. |

Reading found nothing in the counter, in pipelining, in the lazy takeover or in the order of the log's syncs.

One more was found by reading alone: a leader that was frozen for longer than the outcome retention, with a commit's last acknowledgement unread, could
give that outcome to a long poll for a later workflow of the same id. It is [fixed below](#the-bugs-that-were-left-open).

## Found by 100,000 seeds and by the audit's upgrade, at `f5c4bf8`

| Bug | Found by | Fix |
| --- | --- | --- |
| A replica whose state was damaged, and whose log was so old that every voter it knew had left, asked only those voters for a copy, for ever. That also kept it from taking the copy that its leader offered. | Seeds 3030171 and 3094738 | The last leader that offered a copy is among its sources (`StateRepairTest`). |
| One settle could carry 1,000 commits of any size, which the shard applied in one task. | Seed 3014031, `BOUNDS` | A batch is closed after 256 changed tuples. |
| After an upgrade every replica was reported as damaged and copied again. The scrubber accepted only its own build's compression in a blob file's header. | The audit's rolling upgrade from `0800ced` | It accepts each kind that a build has written (`LiveFileTest`). A change of storage settings is a change of format too. |
| A node that was down or cut off during a deploy went on starting workflows on the old program. | The audit, 26 times in one run | A node starts from its own view only within 2 s of sending a heartbeat that was answered, since a deploy waits 2.5 s for a silent node. Otherwise it asks the control group first (`DeployTest`). |
| A resharding never ended if a founder of a new shard is lost for good before that shard's first election, and another founder has restarted. Blank replicas start a group only when all of them agree. | Seeds 3040018, 3041887 and 3061229 | [A new shard begins in two phases](resharding.md#beginning-a-new-shard) (`SplitTest`, `CreationTest`). |

## Found by the last check, at `6fb4eb9`

| Bug | Found by | Fix |
| --- | --- | --- |
| **A shard with a live majority stopped committing.** With one follower long down, an entry reached the other by pipelining alone. MicroRaft counts the leader's own sync only after sending entries itself, so that entry never committed. A pending change of members then held back the entry that would have freed it. | Seeds 5089815, 5128474, 5195810, 5066982, 5118598 and 5143181 | Every append asks for the leader's flush. Those six seeds pass with it. `PipelineTest` has the case. |
| Clients' starts waited for ever after a machine was replaced. In both seeds a group of five had dropped a voter that was down, and then lost two of the other four disks: three faults at once. In the first it dropped the voter 0.5 s *after* another had died. | Seeds 5096813 and 5049775 | [The drop needs fresh answers, and a group that still gets there says which node it needs](old-disks.md#four-voters-and-two-lost-disks) (`ReplacementTest`). That case needs an operator. |
| A migration that began before a deploy, on a node that then froze, moved a workflow of the new program back to the old one. | Seed 5194859 | The view is refreshed after each workflow is read, and no longer once before the batch (`MigrationFaultsTest`). |
| Once in about 75 starts of a sandbox, the watchdog's self-test stopped its thread inside the initializer of `LockSupport`, which then stayed broken in that JVM. | The audit, in a log | The self-test waits until the thread has parked (`WatchdogTest`). |
| A consumer's read of every key was refused for ever, with many shards on one lane and the simulation's shrunken queues. | Seed 5008295 at `6fb4eb99` | Its first query is sent again for up to a second (`SnapshotsTest`). |
| A flood of refused reads starved the shards' scans, so that ever fewer reads were served. | `bench stall` | [Scans get time, and equal reads share a snapshot](scheduler.md#the-collapse-with-reads). |
| A flood of clients' starts left child starts almost no turn. | `bench stall-requests` | They take turns (`LaneSchedulerTest`). |
| **Still open.** Transactions that are repeated every second can keep a cold cluster overloaded. | `bench stall-requests` | [Two attempts failed](scheduler.md#starts-that-are-repeated-for-ever). |

Of these 200,000 seeds 23 failed. The other 11 are the resharding that never ends, above.

## Found by seeds from 7,000,000 on

| Bug | Found by | Fix |
| --- | --- | --- |
| A node that was drained while cut off was removed from the view. When its link came back it joined as a new node and was given replicas, though the operator had been told that it could be switched off. With one replica a shard, that could have lost data. | Seed 7049575 at `fdff8bb`, the only failure in 60,000 | A data folder remembers that it was a member, and such a node returns as draining (`DrainTest`). A drain is not reported as done by a view in which the node is not draining. |
| All the requests that waited for one index were served in one task, however many they were. | Reading, after a wrong guess about the next row's seed | Each gets a slice of its own (`IndexerTest`). |
| A find read 32 entries of each index to choose between them, however small its slice was. Only the simulation's slices are that small. | Seeds 7071392 at `bae3a0a` and 7234765 at `a2a127e`, `BOUNDS` | It reads no more of each than the slice allows (`StoreWorkTest`). |
| `unsafe-trust-disk` skipped a new shard's replica that had been created but did not run yet. After a power cut and a lost machine, the resharding waited for a second such command. | Seed 7097945 at `bae3a0a` | The trust is applied when the replica opens (`SplitTest`). |
| **A shard stopped for good.** A replica without a state won every election, since it ended each term before a tick could see that it had led. Its copy never finished either: without another leader, a source that the rate limit held back for a moment was given up for the next. | Seeds 7212688 and 7218173 at `a2a127e` | After leading without a state it leaves the next elections to the others, and a source that has answered gets the full timeout (`StateRepairTest`). |
| **A workflow never ended.** A new leader refused an early append for lack of the workflow, logged the same start at the same shard time, and then accepted a duplicate of the append. Its calls went to a worker that no longer listened. | Seed 7252605 at `a2a127e` | An early append names one proposal of its start, so its refusal is final. |

## The bugs that were left open

Each test below was seen to fail without its fix.

| Bug | Found by | Fix |
| --- | --- | --- |
| **A wrong answer.** A migration answered `ended` for a workflow that it had moved. The reply was lost, the repeated request failed its compare-and-set, and the next read found an ending. | The audit, once; then `MigrationFaultsTest` | The read tells which program the workflow ended on, so the answer is `migrated`, or `unknown` if that is purged. A client's own repeat gets `ended`, with a detail that names the latest or an earlier deploy. |
| **A wrong answer.** A frozen leader could give an old outcome to a long poll for a later workflow of the same id. | Reading; then `LongPollsTest` | An ending's commit confirms the leader only for polls that arrived before it was proposed. Later polls wait for a confirmation. Confirming every poll would cost each purchase a round of messages, and a time limit would trust the clock. |
| A retry came 2 ms before its `Retry-After` was over. We suspected rounding in shard time, wrongly. A late copy of an after-commit call's first refusal marked the resent call as failed again, and an operator resent it once more. | Seed 5057792 at `6fb4eb9` | From format 6, such a call's refusal or 202 names its attempt, and counts only for that one (`AfterCommitTest`). |
| **A lost call,** of the same class. A late copy of the first attempt's 202 counted as the delivery of the resent call, which was then never sent again. | Reading for that seed; then `AfterCommitTest` | The same. A failure that the service itself posts twice still counts twice, since its reply token names no attempt. The call is then listed as failed, and not lost. |
| A service that needed six or more attempts for every call was taken for down, and stayed so. | Reading; then `AwkwardServicesTest` | [Half of the probes go to the calls that have failed most](retries.md#a-service-that-needs-many-attempts). |
| Late retries could take every token from new after-commit calls, since each early retry reset whose turn it was. | `RetryTest`, once the fix above let calls become late retries | The section that was served least recently goes first. |
| A trigger stood still, in silence, if a move would exceed 2^53 copies. | A new user | The tuple is skipped for a minute and shown in `lastError` (`TriggersTest`). |
| Workflows could change the channels that hold triggers. An expiry on a dotted field never fired. | A new user | Such a put or take throws, and the path is followed (`TriggersTest`). |
| `client.run(…, Void.class)` threw for a workflow without a result. | A new user | It returns null once the workflow has committed (`TypedCallsTest`). |
| One step of a split read more records than a task may. It was limited by its bytes alone. | Seed 5035878 at `6fb4eb9` | A step is filled in slices (`SplitWorkTest`). Smaller steps would have cost a round trip each. |
| Nodes that all stopped at once passed the leads around. | The nodes' logs | [No lead goes back to a node that has just given it up](timings-and-invariants.md#what-the-log-lines-showed) (`MovingTest`). That was not enough on real processes, where two nodes handed a lead back before each other's next tick. A node now also remembers to whom it gave the lead. In five runs of `fermata down` the highest term was 7 to 66 before, and 7 to 10 after. `StoppingLeaderTest` plays this case, and fails without that memory. |
| The node's log lacked the lines of a workflow's last step if it aborted, paused or changed no tuple. `fermata show` had them. The home's order to forget the run came before its response to the append, and a stopped run ignores responses. | A new user | The lines are written whether or not the run has stopped (`WorkflowLogTest`). |
| `fermata start`, `put` and `take` printed `committed, paused (-)` for every workflow. | A new user | A null is no pause (`WorkflowTextTest`). |

The benchmark's driver once had not exited when a limit of 800 s ended a run of 630 s, although it had printed its verdict. **That was not reproduced.** In a
run of the same length at 700 purchases a second, the verdict came 78 s after the load, and the exit 3.8 s later. After the verdict the driver only closes its connections, kills
the nodes, deletes their folder (4.4 GB there) and calls `System.exit`, so no other thread can keep it. The first run had four times as much to check and to delete, and
the limit probably fell in that work.

## On many nodes

| Bug | Found by | Fix |
| --- | --- | --- |
| The response to a long poll could be lost with the leader's relay or connection, unnoticed by the asker, which then waited for the poll's end: up to a minute. | Reading, after [a purchase had waited 34 s](many-nodes.md#the-purchase-that-waited-34-s). That this was its cause is not proven | Responses and pongs carry a count of lost links (`LostResponseTest`). |

## Found in a sandbox

| Bug | Found by | Fix |
| --- | --- | --- |
| A sandbox whose heap filled slowly collected garbage until it was killed, since that time counts for no thread. The kill was taken for a crash, so the workflow ran twice more. A transaction got 503 for over a minute before it ended as `too-costly`. | `RunawayIT` on two cores, whose 503 had been blamed on a busy machine | The watchdog stops a workflow once a full collection leaves the heap 85% full. A kill for CPU time is an overrun, and is not tried again. |

## Found by a review of format 6

Someone who wrote none of it read the changes since `5d74040`, and asked what the tests do not model. Each test below was seen to fail without its fix.

| Bug | Found by | Fix |
| --- | --- | --- |
| A backup named the format from before its seal. If the next format was switched on just then, an older build would have accepted a file with commands that it cannot read. | Reading; then `BackupTest` | The format is read again after the seal. |
| During an upgrade, a busy lane asked an older voter to be its proxy for positions, which that build cannot be. By reading, each request then waited for a timeout that grew to 200 ms. | Reading; then `PositionsTest` | Proxies are used only from format 6. |

These runs covered what the simulation leaves out, and found nothing:

| What the simulation leaves out | The run |
| --- | --- |
| Two builds in one cluster | Twice, three real nodes went from a build of `5d74040` to the new one and partly back, by ten kills, under purchases and commits of 5,000 puts. An old control leader ordered one resharding, and another followed at format 6. The checker passed 10,024 and 9,090 commits. |
| Switching a format on | 17,500 seeds at `fc469d0`, with a patch: those that do not reshard and are no multiple of 4 began at format 5, and could switch during their faults. |
| Different requests under one id | Three clients raced for each of 5,796 ids on real nodes, beside 204 commits of 9,000 puts, 16 kills and pauses, and a resharding. Each id had one winner, and no read saw part of a commit. Four backups from that run were restored and checked. |
| Commits that queue at their worker as large | `QueuedCommitsTest` |

In a first such run, a resharding did not finish its first split in 45 s, while one of the three nodes was killed or paused about every 4 s. A split needs all of its new
replicas, and its copy begins again each time. Backups are refused meanwhile.

## Found by seeds from 8,000,000 on

| Seeds | Commit | Failed |
| --- | --- | --- |
| 50,000 from 8,000,000 | `e0864926` | 0 |
| 50,000 from 8,050,000 | `61d4a32b` | 1 |
| 200,004 from 9,000,000 | `ffe18162` | 10 |
| 192,861 from 9,300,000, without 9,364,287 to 9,371,429 | `ffe18162` with the fixes `191e01a5` and `7d4d5936` | 1 |
| 7,144 from 9,364,287 | `9f71a4b2` | 0 |

Each failure is in one of these rows.

| Bug | Found by | Fix |
| --- | --- | --- |
| **A replica applied its log to an empty state.** A copy of the state was damaged while it was received, so the write of its head was dropped. The old state was deleted all the same, and the head on the simulated disk still named it. That empty state was loaded at a restart, or copied by a peer. The real storage keeps a head inside the database that it names, so there it should only have cost a refill. We read that, and did not test it. | Seeds 9020650, 9111361, 9168707 and 9183906, `ONE_LOG` | Older states are deleted only once an undamaged copy is durable (`StateRepairTest`). |
| A node with a broken link to a replica, and no other traffic for it, reported that replica as silent for ever. Requests for a backup's image had the same gap. | Seed 8059043, `NOTHING_LEFT` | Both now make the node look for a relay (`RelayNetworkTest`). |
| A mistake of the simulation: a child workflow ran twice, since a delayed repeat of its start arrived after its outcome was purged. The simulated retention is 1 s, and the default 7 days. | Seeds 9058719, 9078189 and 9144848, `SERIAL_ORDER` | [The simulation keeps the outcome](changed-tests.md) while a repeat is on its way. |
| [Fixed since](bugs/02-started-twice.md). The same, where the late start is a deposed leader's only packet, and its successor started the child on its own node. `PurgeLimit` sees one packet, and so no repeat. A real child would also run twice if its start were delayed for longer than `--outcome-retention`. | Seed 9338080, `SERIAL_ORDER` | `StartOnceTest` |
| **Fixed later, as [bug 70](bugs/70-idle-poll-behind-a-broken-link.md).** Behind a link that is broken in one direction, a long poll of the change feed never returned while nothing changed. The leader forgot its relay during each wait, and answered on the broken link. That seed forgets a route within 9 s; the default is 20 s. | Seed 9088847, `NOTHING_LEFT` | None yet. |
| **Still open.** A new node got a view from the cluster's only member, and then that member's link to it broke before it was admitted. The member was drained, and the new node was left asking nobody else. It held no data, and needs a live seed from its operator. | Seed 9130921, `NOTHING_LEFT` | None yet. |
| **Fixed later, as [bug 72](bugs/72-old-read-passes-its-slice.md).** A read at an old position takes a whole block of the archive's summaries in one task: up to 256 records beyond its slice. That passed the simulation's shrunken bound of 380. | Seed 9121853, `BOUNDS` | None yet. |

## Found by a second reader of keys and restores

| Bug | Found by | Test |
| --- | --- | --- |
| [After a restore, a trigger's run paid again after its commit](bugs/restored-trigger-pays-after-commit.md) | Checking "they keep their keys" for each way that a workflow starts | `RestoredDeedsTest` |
| [Resuming a consumer ended its pause after a restore](bugs/resumed-consumer-forgets-a-restore.md) | A caveat in the manual | `RestoredDeedsTest` |
| [A true 409 to a shared key became a timeout](bugs/true-conflict-under-a-shared-key.md) | A consumer that takes 409 for "exists already" | `UnknownOutcomesTest` |
| [A later attempt sends a forgotten key](bugs/220-later-attempt-sends-a-forgotten-key.md) | Asking who counts a shared key's lifetime | `SharedKeyLifetimeTest` |
| [The test kit refused a second version in another package](bugs/kit-refuses-another-package.md) | Listing the callers of a deploy | `TakeoverTest` |

## Found by the last fault tests

| Bug | Found by | Fix |
| --- | --- | --- |
| A node stayed out of service for over three minutes. It had been set aside as slow five times, three of them just after a restart, and each time had doubled its cool-down. The logs show that; the probe's own answer was not kept. | `ChaosIT` with five replicas, seed 225058567861248 at `1e12d688` | A restart forgets a node's relapses (`OutlierDetectorTest`). |
| A stopping node gave a call in flight only 3.8 s of the promised 4, so the call was sent again. It counted from its last first send, which came before the signal. | The independent check, on real machines, at `ffe18162` | It also counts from the beginning of the stop (`CallerTest`). |

## Slow runs at `ffe18162` that nobody has explained

No result was wrong in these. The nodes had 6 cores.

- `bench reshard --variant hasty-deaths`, which kills a second node before the first is back, had a p99 of 63 s. Another run had 2.4 s.
- `bench soak` had a p99 of 445 ms at only 250 purchases a second.

## Fixed since `804cb734`

| Bugs | Where the cure is described |
| --- | --- |
| 1000, 1001, 1403, 1406 | [Replay, retry or pause](replay-retry-or-pause.md) |
| 1047, 1460; and 1046, which is now the stated price of a standby | [A backup or a standby](backup-or-standby.md) |
| 5, 61, 1108, 1523, old disks of members that have left, and seed 910201070 | [Proving disks](proving-disks.md) |
| 1084, 1316, 1550, 1625, 1663, 1920, 1960 | Their pages in [bugs/](bugs/) |
| Seed -910299944 | [A promotion meets an old view](bugs/promotion-meets-an-old-view.md) |
| A record that gained a `long` hid every stored tuple | [Its page](bugs/new-field-hides-tuples.md) |
| A list left out a shard that was splitting | [Its page](bugs/list-during-a-split.md) |
| An append-only audit file lost records | [Its page](bugs/append-only-audit-file.md) |
| A log that nobody read stopped the cluster | [Its page](bugs/a-lane-waits-for-the-log.md) |
| Names resolved otherwise than for every other program | [Its page](bugs/names-resolve-differently.md) |
| Ordinary key files were refused | [Its page](bugs/ordinary-key-files.md) |
| A distant worker never sent its calls | [Late requests](late-requests.md#a-sender-that-is-too-far-away) |

Also fixed: [2000](bugs/2000-finished-rewind-keeps-its-yes.md), a rewind that an earlier release had finished kept its old yes; [a vote timed out while its home had no leader](bugs/vote-times-out-in-an-outage.md);
[the worker's order of inputs](order-of-arrival.md#the-workers-order-was-not-the-logs); and [seven more wrong answers of rewinds, and a peek that never ended](replay-retry-or-pause.md#what-a-third-reading-found).
So are [the old backup without stamps](bugs/old-backup-has-no-stamps.md), and [the token store that was added late](proving-disks.md).

Two bugs came and went with [chained commits](chained-commits.md), and were in no release. An undated staged tuple could hide an early reply from a retry's guard. That was found by reading, and its cure, `Find.needs_dates`, has no test of its own.
The oldest contender left the line to rewind, which never ended where a home had memory for one attempt. The story `turns-of-a-team.txt` has that.

803 and 1492 are now stated limits, since no runtime can prevent them.

## Found while the peak and the new features were built

| What went wrong | Found by | Cause and cure |
| --- | --- | --- |
| **A purchase bought at a changed price on an old yes.** Ten more wrong answers had the same root. | Seed -730000367, new crowded seeds, and reading | [Stale replies](stale-replies.md) (`StaleRepliesTest`, `RandomRetriesTest`) |
| A needless pause, after a balance and a fare had turned false together | Seed 730000169 | A review now passes on how far replies had followed |
| **A token store let former members serve old data,** in three set-ups | Reading | [Proving disks](proving-disks.md) (`OldDisksTest`) |
| A replica that needed a copy did not say that its group waited for an operator | Seed 730003551 | [Proving disks](proving-disks.md#seed-730003551) |
| Accepted purchases aborted in a flood whose answers are posted | Seeds 3000000000007 and 3000000000015 | [The pace stays after a trial](owed-answers.md#in-the-simulation) (`PostedFlood`) |
| An ordered read's claim lacked its last row, so a phantom could commit. Another never ended on a lane with more shards than its queue holds. | The simulation | [Ordered reads](ordered-reads.md) |
| A rewound run that renewed a reservation released the earlier run's larger ticket | Seed 500000000210 | [Changing reservations](changing-reservations.md) (`ChangedReservationsTest`) |
| A split's sweep read too much in one turn | Seed 500000000003 | It takes 128 segments of the feed at a time. It has no test of its own. |
| `init` failed on 37 nodes, which all probed the token store with one object | [Real machines](real-machines.md) | Each node has an object of its own (`SafeSetupTest`). It then worked on 300. |

Later loads have given most of these seeds other courses.

## Seeds that had stayed open

Of 3,100 new seeds on 3a9913dc, three failed. Two showed that `flow.patched` was false for a workflow whose old program already had the patch, which is fixed (`PatchesInASliceTest`). Of 260 more with many dialogues, one failed. Both of these are now fixed.

| Seed | What its trace shows |
| --- | --- |
| 500000020180 | **A false time.** A dialogue that counts had a lost seat swapped, read the clock after its yes, and was then migrated, which cut its journal at its first count. The new run read the same and got the same yes, but ran a sleep again, and so read the clock anew. A retry had restarted that timer, and the swap then changed the branch's past, so the cut no longer found it. **It is fixed,** with a test in `SwappedPastsTest`. |
| 810001449 | `BOUNDS`, and no wrong answer. After outages many outcomes are due at once. One purge takes up to 32 batches of 64 workflows, and looks up a pin for each, which is far above the simulation's 380 reads. **It is fixed:** see [below](#seed-810001449-the-size-of-a-purge). |

### Seeds 1706 and 1926: a copy that began again and again

Both failed on 6a048898 with `FINISHES`: a drain had not ended when the time was up. No answer was wrong. Three changes of [back-pressure](back-pressure.md) were taken back for it, which only hid the failure. They are restored.

**Our first guess was wrong.** We blamed the simulation's pace for copies, 64 KB a second. The traces show that the leader threw copies away. It trimmed any log that had outgrown the state, since a copy then costs less, and it did so under a copy that was making progress.
That copy was of no use then, and the next one met the same end. In 1706 three replicas began again nine times in 83 s, until the load was over. In 1926 two replicas finished a copy of 51 s, lost the log two seconds later, and copied for 70 s more.
A real cluster does the same whenever a shard's log grows by 2 GB, and by more than its state, during one copy.

**The fix:** the leader keeps such a log for a follower that answers and is copying, or is still working through the log that follows its copy. Only a full disk overrules that. A follower that is silent, or merely slow, loses the log as before.
With the same seeds, no copy from a lasting leader is abandoned, and the drains end after 154 and 65 s of virtual time, where they had not by 189 and 191. `SoundMajorityTest` has both cases.
The leader cannot see a copy's progress. So a follower that answers, but whose copy never ends, keeps the log until it takes half of the disk's free space.

### Seed 810001449: the size of a purge

A leader has one purge in its log at a time, so a purge's size and the log's round trip together bound how fast it can purge.

| Option | Verdict |
| --- | --- |
| A fixed limit of one batch | At a round trip of 20 ms that is 3,200 workflows a second at most, which a busy shard exceeds. |
| Many small purges in flight | They would be applied in the same turn, so only the simulation's count would gain. |
| Scan the pins, and do not look each up | It leaves the 2,048 deletions in that turn. |
| **One batch more than was filled while the previous purge was in the log** | Built, as `Purger` and `Purge.max_batches`. It outruns any rate up to the old ceiling of 32 batches in a round trip. |

`PurgerTest` checks the small steps, that purging keeps up with eight batches in each round trip, and that a purge without the field still takes 32. The effect on latency was not measured on real nodes.

## The check before the release

Reading and a new random test found [two false timeouts](replay-retry-or-pause.md#two-false-timeouts-that-a-fourth-reading-found), which are fixed. No seed had shown the first, and the judge had excused the second.

### New seeds

Four cores, which builds and the reproductions shared, allowed 1,180 new seeds where 5,000 were wanted. One failed.

| Build | First seed | Seeds | Kind | Failed |
| --- | --- | --- | --- | --- |
| a3a5c52e2 | 500000030000 | 200 | Dialogues | 0 |
| With both fixes, just before 15d564bba | 500000040000 and 500000041000 | 200 and 100 | Dialogues | 0 |
| 8df2fa6fb | -500000050200 | 150 | Dialogues, with an archive | 0 |
| e8dab002c | 830000000 | 150 | Plain | 0 |
| e8dab002c | -830000200 | 150 | With an archive | 0 |
| e8dab002c | 500000052000 | 80 | Dialogues | 0 |
| e8dab002c | 3000000002000 | 20 | Posted flood | **1** |
| 2d18982dd | 832000000 | 130 | Plain | 0 |

Runs from 820000000 and 831000000 were stopped with no failure so far, and are not counted.

Seed 3000000002013 is [bug 2050](bugs/2050-sudden-flood-of-posted-answers.md), which was open then. The story's first 62 seeds pass on 2d18982dd.

### After the full run of the tests

That run found [a third wrong answer](replay-retry-or-pause.md#what-a-cut-peek-was-allowed-to-see), which aa21f78b8 fixes. These new seeds ran around it.

| Build | First seed and number | Failed |
| --- | --- | --- |
| Before that fix | 1,000 each from 870000000 and 870003000, 600 from -870002000, and 300 from 500870002000 | -870001716 |
| With it | 1,000 each from 880000000 and 880003000, 600 from -880002000, 300 from 500880002000, and 400 from 500000060000 | -880001881 and 500000060125 |

None of the three is a wrong answer, and all three stay open.

| Seed | Check | What its trace shows |
| --- | --- | --- |
| -870001716 | `REPLIES` | A needless pause that the known issues list. The workflow had slept and then asked, and its reply came before a harmless change was noticed. |
| 500000060125 | `REPLIES` | A needless pause that they list too. A retry had taken a seat again, so that seat was not swapped when it was lost. |
| -880001881 | `NOTHING_LEFT` | Two moves have not ended after 156 s. Two nodes were replaced, and one leader sent over a dozen copies at once, which shared the simulation's 64 KB a second. Each took 90 to 125 s, and most had finished. We did not find out why one replica then needed a second copy. |

Later, with that fix, 600 seeds from -880005000, 300 from 500880005000 and 1,000 from 880006000 had one more failure, which is open too.
In seed 880006073 (`HONEST_ANSWERS`) a workflow lost its permit, waited for another, got an equal one, and was then paused, because a posted answer had come. It committed nothing.

On the release's own code, 2,400 seeds from 890000000 and 1,200 from -890002000 had one failure. **By its trace, seed -890001943 (`RESERVATIONS`) is a false alarm of the checker.**
It counts four reservations of three seats, but one of the four, w41, had already committed and taken its seat. A late repeat of w41's last append was accepted without its ending, and `TicketWatch.onHomeCommand` took that for a rerun.
The checker should keep a workflow as ended once it has committed. It is unchanged, since nobody had the time to give that change a second reading.

In all, 12,880 new seeds ran for this release where 30,000 were wanted, and six failed.

With the fix, 4,000 new scripts of `RandomRetriesTest` and 400 of `TimetablesTest` pass.

### The reproductions

These ran on a3a5c52e2, two at a time on four busy cores. Of 87 cases, 74 pass as they are written: both of BA, all 5 of BB, all 3 of O, 15 of 17 in AA, 8 of 18 in AC, all 10 of AD, all 17 of AE, and 14 of 15 in AF.
The scripts of 854 and 855 are among them, but on a backup they pass only because its promotion is refused. Both also pass with `--standby`.

| Case | As it is written | Why | With a copy that follows the change | In the project |
| --- | --- | --- | --- | --- |
| 801 | No verdict | It pauses before its question, as at 804cb734. | | `RepliesTest.aWaitThatOneRunHasLeftOutTimesOutAgain` |
| 817 | Fails | It commits a changed price after a reply, so the rule now pauses it. | | `RandomConversationsTest` |
| 897 | Fails | Without a token store the group now waits for an operator. | Passes with `--token-store` | `SoundMajorityTest` |
| 853 | Fails | It promotes a backup. | Passes with `--standby` | `CutChainTest` |
| 851 | Fails | The same, through a second address. | Passes with `--standby` and `--original` | `CutChainTest` |
| 844, 846, 849 | No verdict | They promote a backup. | Pass with `--standby` | `ArchiveRestoreTest`, `LogTailTest` |
| 848 | No verdict | It promotes a backup. | No verdict: a cluster that cannot reach its standby's store accepts no start. | `FenceTest.noCommandLiftsAFence` |
| 841, without `--backup` | No verdict | `--waive` is gone. | | `RestoredDeedsTest` |
| 850 | No verdict | It founds three nodes with one replica. | | `LateShardTest` |
| 843 | No verdict | libfaketime was missing. | Passes unchanged once that is installed | `RestoredDeedsTest` |
| 845 | Did not run | It needs a build of c80dc072. | | `OldFailuresTest` |

### Which known issues are wrong answers

Of the entries without a test, only the old peeks were one. The others halt, pause, wait or leak an id.
A client that stores `"7"` where a program asks for `7` comes closest, since the workflow finds no match. But that is a true answer about what was stored.

A search for methods and fields of the interpreter and the worker that nothing uses found one method, of six lines. So the rewinds still have more code than at 804cb734, and the two fixes added about 100 lines.

## Since release 0.6

Each bug has a page in [bugs/](bugs/), most with a number from 3000 on. These were found while those were being fixed:

| Bug | Found by | Test |
| --- | --- | --- |
| **A wrong answer,** in no release. [A sandbox's check moved the date of a question](bugs/4300-check-moves-the-date-of-a-question.md). | Seed 898 | `DatedOutputsTest` |
| **A wrong answer,** in no release. [A rerun that found the same stock bought at another price](bugs/4480-the-same-stock-buys-at-another-price.md). | A second reading of two fixes | `PremisesTest` |
| [One task answered all the reads of a confirmation](bugs/4301-one-task-answers-all-reads.md). | Seed 500000000060 | `PipelineTest` |
| [Sandboxes took the cores from the lanes](bugs/4302-sandboxes-starve-the-lanes.md). | `ReproductionsIT` | `SandboxPriorityTest` |
| [Leads piled up beside idle machines](bugs/leads-pile-up-beside-idle-machines.md). | Runs on real machines | `UnevenMachinesTest` |
| [Calls that would never be sent held starts back](bugs/4500-calls-that-are-too-late-hold-starts-back.md), in no release. | `TroublesTest` | The same |
| [On crowded hosts, healthy nodes were set aside in turn](bugs/4501-crowded-hosts-set-nodes-aside-in-turn.md). | `ChaosIT` | `OutlierDetectorTest` |
| [A late heartbeat refused a request for more shards](bugs/4502-a-late-heartbeat-refuses-a-reshard.md). | `PostgresMirrorIT` | `SplitTest` |
| [Children filled the memory of active runs, and a client's put waited](bugs/4503-children-fill-the-memory-of-runs.md). | `ReproductionsIT` | The same |
| [A workflow that lost its tuple twice was paused](bugs/4504-a-tuple-lost-twice-pauses.md). | The simulation | `LostTwiceTest` |
| [After a restore by release 0.6, a new lease ended at its first heartbeat](bugs/3301-restored-pulled-call-times-out.md), in no release. | A second reading | `PullTest` |
| **Still open.** [When a dead shard returns, accepted workflows time out at a limited service](bugs/4600-returning-shard-releases-a-crowd.md). | `TroublesTest` | The same, expected to fail |

These wrong answers are still open. Each has a test that is expected to fail, and the [known issues](../docs/known-issues.md) have the other open bugs.

| Bug | Test |
| --- | --- |
| [A removed entry shows another value](bugs/3702-removed-entry-takes-new-value.md). | `LeftoversTest` |
| [A backup holds a transaction that followed a commit which it lacks](bugs/4003-cut-holds-what-rests-on-a-later-commit.md). | `BackupCutTest` |
| [A node's first machine vouches for an old disk](bugs/3600-unspent-tokens-revive-old-disks.md). | `OldMachinesTest` |
| [A pull worker of 0.6 gets a string](bugs/4224-old-worker-gets-a-string.md). | `OldWorkersTest` |

Bug 3451 has no test, and no fix was tried: an upgrade from 0.5 without a token store can end in a wait for an operator.
