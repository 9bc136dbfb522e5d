# The journal

One page for each key decision: the problem and how we knew, the options with their numbers, the choice, and the wrong
guesses. Code that lost is in [experiments/](experiments/), outside the build. Many early figures were taken on a machine
that was busy with other work; the pages say which.

| Programs | |
| --- | --- |
| [Continuations](continuations.md) | How a branch resumes in another JVM |
| [Claims against locks](claims-against-locks.md) | How a workflow waits for a day and locks nothing |
| [Never fetched twice](never-fetched-twice.md) | What that promise can mean |
| [Workers that pull](workers-that-pull.md) | Where the tries of one claim meet, why a lease is a sender, and what pulling costs |
| [Width](width.md) | Each interface on small and large inputs; wide joins; late readers |
| [Late requests](late-requests.md) | Why no sender can rule them out, and the one rule that bounds them |
| [Rewinds](rewinds.md) | One rule in place of 4,000 lines of guesses: deeds, questions, pasts and conflicts |
| [Timed-out waits](timed-out-waits.md) | What they claim, and why a late reply stays with the later wait |
| [Messages](messages.md) | Why a message is an answer and a reply a call, and what rewinds and migrations do to both |
| [Messages and restarted timers](late-messages.md) | How a message keeps its place behind the timeouts that a rewind has undone |
| [The transcript](transcript.md) | One check for all that reaches a rewound run, in place of the rules for late tuples and messages |
| [Replay, retry or pause](replay-retry-or-pause.md) | The rule that replaced the transcript, so that no change of data alters what a person has approved |
| [Judging rewinds](judging-rewinds.md) | The model of that rule with each option that lost, the simulation's oracle, and the planted bugs that it catches |
| [The seal](the-seal.md) | One rule in place of the guard's evidence, what it costs in pauses, and what no rule can tell |
| [Times, outputs, guesses and acceptances](times-outputs-and-guesses.md) | What is fresh in a rerun, what is checked before it leaves, and what an operator accepts |
| [One description of a call](one-description-of-a-call.md) | Why a pulled call and a pushed one are the same |
| [Peek](peek.md) | Looking without binding: what a peek sees, how it is recorded, and where a message's time is kept |
| [The order of questions](order-of-questions.md) | How a reply that no run has had keeps its question |
| [The order of arrival](order-of-arrival.md) | Positions for tuples and for the inputs of a home |
| [What a migration compares](what-a-migration-compares.md) | One rule, and who checks each part of it |
| [Starving waits](starving-waits.md) | What a sleep costs that starts again, and how a workflow says so |
| [Simulating rewinds](simulating-rewinds.md) | Judging deeds and timers by what services saw |
| [Retries](retries.md) | One key for all attempts, a retry budget that stopped a working service, odd responses, and two attempts at the p99 with unfriendly suppliers |
| [Participants](participants.md) | Two-phase commit with outside services, and with PostgreSQL |
| [Reservations](reservations.md) | Tickets on exact tuples, with the shard as a participant |
| [After-commit calls](after-commit-calls.md) | An outbox on disk, and what an outage costs |
| [A workflow's stored form](stored-form.md) | Pages and separate keys, so that no value grows with the answers |
| [Replay cost](replay-cost.md) | The interpreter, and long histories |
| [The interpreter's garbage](interpreter-garbage.md) | From 77 to 39 KB a purchase, and what other programs showed |
| [Coverage of workflows](coverage.md) | How JaCoCo counts code that the loader rewrites |
| [Values](values.md) | One edition, matching what a constructor makes, exact counts, and what is left |
| [JSON](json.md) | Binding from an index of tokens, with no tree |
| [Reverse proxies](reverse-proxies.md) | Origins and paths behind a proxy, and the client's sockets |
| [Counts](counts.md) | A claim on the hash of the tuples, each of which is opened once |
| [The cost of a commit](cost-of-a-commit.md) | Fewer bytes in the commit, the space and the router, and why the time stayed |
| [Large and busy reads](large-and-busy-reads.md) | Shards scan side by side, and a read waits only for decisions |
| [Expiry](expiry.md) | Seconds, local times, fast clocks and large channels |
| [The test loop](test-loop.md) | From 48 minutes to 14, with no core pinned |
| [Stale replies](stale-replies.md) | Which replies a retry may get, and the wrong answers that one pair of positions gave |
| [Patches and ramps](patches.md) | `flow.patched`, a deploy for a share of the starts, and `migrate --to` |
| [Changing reservations](changing-reservations.md) | Resizing and renewing by a new ticket beside the old |
| [Ordered reads](ordered-reads.md) | Indexes on demand, a claim up to the last row, and an inbox without an index |
| [Types](types.md) | JSON Schemas, and types for TypeScript and Python |

| The cluster | |
| --- | --- |
| [Proofs and the last move](proofs-and-the-last-move.md) | Why every proof of a disk asks for its group's last move |
| [The memory of replicas](replica-memory.md) | Bounds for the node and not for each shard, and those that are still missing |
| [Calls that are given up](given-up-calls.md) | Taking a call back from its sender |
| [Limits](limits/README.md) | Seventeen documented limits that took back a promise, and the verdict on each |
| [Suspicions](suspicions.md) | What reviewers suspected and had not proved, and what became of each |
| [The commit protocol](commit-protocol.md) | Two replicated writes between an answer and its ack |
| [Positions](positions.md) | The first design: one sequencer, on every commit's path |
| [The leaderless counter](leaderless-counter.md) | Positions that wait for no single node |
| [A lost coordinator](lost-coordinator.md) | Noticing a death, coming back from one, and cold nodes |
| [Slow and silent nodes](sick-nodes.md) | One failure detector, judging a node by its peers, pipelining, and one slow start |
| [Slow nodes on real machines](slow-nodes-on-real-machines.md) | Every target tried, four fixes, two misses, and what the gains cost |
| [Failover](failover.md) | Detours round broken links, slow elections, and warming a node that returns |
| [Takeover](takeover.md) | A new leader with a million sleeping workflows |
| [Combining](combining.md) | One hold for a lane's purchases of a hot item, without a new role |
| [Round trips](round-trips.md) | Slow syncs, compression between hosts, and why a commit keeps its two writes |
| [Hot tuples](hot-tuples.md) | Escrow, turns and steering |
| [Crowds](crowds.md) | Letting other purchases pass 5,000 of one item |
| [Overload](overload.md) | Accepted work before new work |
| [The change feed](change-feed.md) | Keeping the deltas that snapshots store, for readers and for read-only workflows |
| [The scheduler](scheduler.md) | One scheduler and one limit, and where they miss |
| [Costly requests](costly-requests.md) | Legal requests that stopped a shard, and those that still slow one |
| [Indexes on demand](indexes-on-demand.md) | Where tuples are kept |
| [The replication engine](replication-engine.md) | MicroRaft, and the guard around it |
| [Bugs in MicroRaft](microraft-bugs.md) | Nine, each with a reproduction, in a letter that is not yet sent |
| [A sound majority goes on](sound-majorities.md) | Why majorities waited after stops, moves and hung disks, and which assumptions are bugs |
| [Followers take diffs](followers-take-diffs.md) | Applying each command once, not three times |
| [Old disks](old-disks.md) | Why a disk cannot show that it is current |
| [Machines and node ids](identity.md) | Incarnations against replaced machines, and reboots that need no operator |
| [Evictions](evictions.md) | Proxies for stopped voters, tokens in an outside store, the survivors of a lost zone, and updates on Kubernetes |
| [Preferred zones](preferred-zones.md) | Keeping leaders and workers out of a far region |
| [Damage](damage.md) | Scrubbing, and repairing one replica without losing its vote |
| [Large shards](large-shards.md) | Copying and backing up a shard that goes on changing |
| [Upgrades](upgrades.md) | Switching a format on, the read-only mode, and converting what earlier releases stored |
| [Rolling upgrades](rolling-upgrades.md) | Handing each group from one release to the next, and the gap that is left |
| [Deleted data](deleted-data.md) | Estimating garbage from a state's files, scans past deleted rows, and versioned buckets |
| [Ids that expire](ids-that-expire.md) | The horizon, whose clock it goes by, and ids as hashes |
| [Placement and founding](placement-and-founding.md) | Where replicas go, and how a cluster begins |
| [Many nodes](many-nodes.md) | Followers that lead, proxies for positions, a lost long poll, and steal time |
| [Six machines, and 300 cores](six-and-many-machines.md) | Bytes and not packets, uneven leads, and where one item stops. [The earlier figures](earlier-scale-page.md) |
| [Placement by load](placement-by-load.md) | Why leads are balanced over lanes, by measured weights |
| [Idle machines](idle-machines.md) | Chains of handovers to idle machines, and a cluster that rests under strain |
| [Triggers](triggers.md) | Schedules, consumers and expiry as one reconciliation loop |
| [Attempts as one history](attempts-as-one-history.md) | Why a consumer's attempts owe each other's deeds |
| [Renaming](renaming.md) | Replacing a private language with the field's words |
| [Earlier scenario runs](earlier-scenario-runs.md) | The scenarios before this design |
| [The scenarios while this design was built](earlier-scenario-runs-mixed.md) | Crowds, stalls, retries and large shards, mostly on 12 cores, each at its own commit |
| [Slow and dead nodes on six machines](earlier-slow-node-runs.md) | Delay, loss, slow disks, deaths and zones, over a real network |
| [Resharding](resharding.md) | Splitting a shard while it serves |
| [Missed splits](missed-splits.md) | Why a node that slept through a resharding is no lost disk |
| [One replica](one-replica.md) | What a witness of each commit would cost, and why there is none |
| [Where programs run](where-programs-run.md) | On the home's leader, or elsewhere |
| [Runaway programs](runaway-programs.md) | Stopping a user's code: a pool, hand-off, or the JVM's tool interface |
| [Libraries and logging](libraries.md) | Vetting what is reachable, traps for the rest, and lines that a replay does not repeat |
| [Threads and lanes](threads-and-lanes.md) | What a node is made of |

| Speed and scale | |
| --- | --- |
| [What the fixes cost](what-the-fixes-cost.md) | The purchase before and after the fixes that followed release 0.6 |
| [The baseline](baseline.md) | The first version that worked |
| [Making a purchase cheap](speed.md) | Each step, and what is left |
| [What a purchase costs](cost-of-a-purchase.md) | Two forms of the store, half the disk traffic, and CPU that did not fall; how far each layer is from the roofline |
| [Fewer hops](fewer-hops.md) | Guessed takes, and a position that is fetched while preparing |
| [Fewer steps](fewer-steps.md) | Three log entries fewer for a purchase, which helps a light load and not the peak |
| [HTTP beneath the framework](http.md) | Fifteen exchanges a purchase, the interpreter's garbage, and a driver that keeps up |
| [The cost of a call](cost-of-a-call.md) | Less garbage, the floor that Netty sets, and a handshake that all calls waited for |
| [Calls in a company's network](calls-in-a-company.md) | A rate for the whole cluster, signatures, proxies, DNS, and loading a file twice |
| [The light load](light-load.md) | Where 29 ms a purchase go at 25 a second, six small steps, and a target that was missed |
| [Idle nodes](idle-nodes.md) | What an idle cluster spends, and one more look at the loaded lanes |
| [Waking less](waking-less.md) | Resting under load, and what held up the syncs |
| [Shorter tails](shorter-tails.md) | What the slowest purchases wait for: a core, the end of a turn, a save, the collector |
| [The JVM](jvm.md) | Collectors and huge pages, which gained nothing; cold starts, compiler threads, the AOT cache, and the prelude |
| [Peers](peers.md) | Restate and DBOS under our own driver |
| [Earlier runs of the benchmark](earlier-performance-runs.md) | The peers, the baseline, TLS and other traffic, before the scheduler and the present storage |
| [Growing on real machines](growing.md) | Homes by a declared key, which gained nothing; the ceiling; mistakes of the rig |
| [The first runs with resharding](first-runs-with-resharding.md) | 3 to 300 machines, before the second attempts |
| [The benchmark at `e4285b24`](earlier-performance-e4285b24.md) | The peers, ten minutes, and the bytes of a purchase, before the work on the light load |
| [The last comparisons](final-comparisons.md) | Every run behind the manual's figures, against `c80dc072`, the baseline and our targets |
| [The release's figures](release-figures.md) | Every run behind the manual's figures, and the verdict on each target |
| [The figures at `ffe18162`](earlier-figures-ffe18162.md) | The peers and all scenarios; against `d5e6845` and the baseline, and what triggers, a feed reader and tracing cost |
| [The manual's figures](figures-and-their-builds.md) | Which build each is of, and how they compare with earlier ones |
| [Earlier runs at scale](earlier-scale-runs.md) | 12 to 300 machines, before resharding and placement by load |
| [Three hundred nodes](three-hundred-nodes.md) | What broke on real machines |
| [Where the time goes](where-the-time-goes.md) | Each phase of a purchase beside its limit, on 6 and 300 machines, and why the slowest were slow |
| [The yardstick](yardstick.md) | Seeing a step of 2% on a machine whose runs differ by 10% |
| [Huge pages](huge-pages.md) | Getting them for ZGC's heap without a setting, and how large the heap grows |
| [Pinned lanes](pinned-lanes.md) | The tail was lanes that waited for a core; when it is safe to pin them |
| [Fuller turns](fuller-turns.md) | Lanes with roles, direct links, many shards, fewer lanes, and what still separates a purchase from the skeleton |
| [The data path of a workflow](data-path.md) | Where the interpreter's, the calls' and the home's time goes; packs of answers; which waits are cached; why a flat record for a step lost |
| [The hard purchase](hard-purchase.md) | What large quotes and a late approval cost, four steps, and the comparison with the last release |
| [Chained commits](chained-commits.md) | A hot counter commits in chains: each step's time, and what stands in the way of 2 s |
| [One write](one-write.md) | The phases from the last answer to the ack, and the trial and model of a commit in one write |
| [Cheaper commits](cheaper-commits.md) | What routing, the gateway and the commit cost, and the cuts that did not pay |
| [Owed answers](owed-answers.md) | Holding starts for a queue at a sender, a rate or a standby; flows at the door; sleepers; where a flood's time goes |
| [Restarts, deaths and cold starts](restarts-and-deaths.md) | Where a failover's time goes, named successors, `/health/settled`, and two warm-ups that lost |
| [Answers wait on disk](answers-on-disk.md) | A scratch file in place of five mechanisms that each lost calls |
| [Fitting a container](fitting-a-container.md) | Bounds for the memory outside the heap, and what they cost |
| [One ledger for the heap](memory-ledger.md) | Shares that came to 159%, ceilings that come to 80%, and attempts to fill them; [the bound of each collection](memory-audit.md) |
| [Flow control](flow-control.md) | A burst that closed its own connection for ever |
| [Scaling out](scaling-out.md) | Packets that share no write, the worst machine, and a connection that was deaf |
| [Real machines](real-machines.md) | The release beside the last one on six machines with a death, 300 cores with a lost zone, 300 machines under power cuts, and the tuning that gained nothing |
| [Start groups](start-groups.md) | What the slowest 1% wait for, and why a busy cluster starts workflows in groups |
| [The path to the ack](path-to-the-ack.md) | Its sixteen hops, shorter positions, and the cuts that lost |
| [The machine code](machine-code.md) | No flag of the JVM wins; a log index without objects |
| [Back-pressure](back-pressure.md) | A busy shard slows the homes that feed it; trying a start's first step |
| [The lane's limit](the-lanes-limit.md) | The limit follows the lane's own lag; repeats of accepted starts in a flood |
| [The first seconds](first-seconds.md) | A flood's onset and a crowd's answers, second by second |
| [Cold starts](cold-starts.md) | What the compilers do after a start, and why the warm-up uses real sockets |
| [One pacer for each type](one-pacer.md) | Signals that give only a rate, a debt of calls, and an aim of less code that was missed |
| [The write delay](write-delay.md) | Starts give way to a queue that no lane can see |
| [Packets on many nodes](packets-on-many-nodes.md) | What a purchase sends on 33 and 78 nodes, and which of it can wait |
| [Recovery](recovery.md) | Twelve nodes after a kill of all, and the compiler's part in the time |
| [The brief's size](the-briefs-size.md) | 0.6 and 0.7 in turn on 78 machines, a run on 300, where the time goes, and what stands in the way |
| [Three nodes after the speed work](three-nodes-after-the-speed-work.md) | The standard and the hard purchase, reads and lists, beside 0.6 |

| Proof | |
| --- | --- |
| [The checker and the benchmarks](checker-and-bench.md) | Judging a cluster from outside |
| [The simulation](simulation.md) | Every failure is a seed |
| [Stories](stories.md) | Scripts with seeds of their own, for what takes a minute or two clusters |
| [Timings and invariants](timings-and-invariants.md) | One record of timeouts, varied by seed; checks in commit and hold; what a node logs |
| [Fault tests](fault-tests.md) | Real processes and real machines |
| [The independent check](independent-check.md) | The promises, judged without reading the code |
| [Planted bugs](planted-bugs.md) | Showing that the checks can fail |
| [The check of release 0.6](release-check.md) | The upgrade from 804cb734, the demo, the reproductions and the planted bugs: what passed, and what was not run |
| [Bugs](bugs.md) | Every bug that a check found, and which check |
| [What the fixes cost](cost-of-the-bug-round.md) | The purchase, before and after the fixes for an outside review |
| [One page for each bug](bugs/) | The bugs found since `ed741bd2`: cause, fix, test, cost and review |
| [What the fixes cost](cost-of-the-fixes.md) | The purchase, before and after them |
| [Honest checks](honest-checks.md) | Checks that could not fail, features that met no fault, and documents that disagreed |
| [Judging repeats](judging-repeats.md) | How the checker judges a repeated call when its service is overloaded |
| [An attempt to refute the assumptions](limits/outside-witness.md) | Which proofs held, and what a witness could add |
| [The promises](promises.md) and [their checks](checks/) | The list that was frozen at `ed741bd2`, and the verdicts on it |
| [A fresh reading](fresh-reading.md) | What someone new to the code found in it, and what was left alone |
| [Splitting `core`](splitting-core.md) | A script that makes nine modules of one |
| [The manual's words](plain-manual.md) | Why the manual was rewritten, which word replaced which, and a new reader's test |
| [Stored names](stored-names.md) | How the classes that checkpoints name can move |
| [Changed tests](changed-tests.md) | A second opinion on each test that was changed after it failed |

| Running it | |
| --- | --- |
| [Looking inside](looking-inside.md) | The console, and replay |
| [Progress and labels](progress-and-labels.md) | A report that is no event; an index that is joined by seeking; `onEnd`; a child whose id is taken |
| [A retry by hand](retry-by-hand.md) | A used-up call becomes a given-up one, and the rest is a rewind |
| [Pausing and migrating](migration.md) | Giving a fix to a workflow that waits, without repeating a call; malformed tuples; lists |
| [Conflicts before production](conflicts-before-production.md) | The test kit changes each match; a consumer sets paused runs aside; a failed branch is shown |
| [Values and JSON](values-and-json.md) | Decimals, sets, encodings with versions, and fields that an old program does not know |
| [Changed records](changed-records.md) | Why a deploy refuses a record that hides stored tuples, and why a workflow also pauses |
| [Keys with effects](keys-with-effects.md) | How a checkpoint or a fork stays unnoticed by `hashCode` and comparators, and what that costs |
| [OAuth](oauth.md) | Why a line must say whether nodes share a token, and where the client departed from the RFCs |
| [Locking the doors](locking-the-doors.md) | TLS, tokens and fuzzing |
| [Tracing and audit](tracing-and-audit.md) | Span ids without storing them; the audit log; reloading certificates |
| [A Java team's stack](java-stack.md) | The client's JSON and routing, Maven artifacts, the Spring starter, TypeScript and containers |
| [Deeds made twice](deeds-made-twice.md) | 409 after an unknown outcome, keys that change or expire, the pause after a restore, and unreadable replies |
| [A running workflow](running-workflow.md) | One phase for home and worker, a leaner stored form, and four special cases that still pay |
| [Lanes, windows and the log](lanes-and-the-log.md) | Always pipeline, a short window, a core left free, fewer copies; and what a third of the cost would still take |
| [A mass approval](mass-approval.md) | A workflow gathers its answers; the crowd waits with its senders; timeouts wait for answers |
| [Admission](admission.md) | The home measures and the door obeys; tenants; how early a refusal may be |
| [A fair share](fair-share.md) | Queues, rests and short turns for namespaces, and what a batch still costs its neighbour |
| [Collecting JARs](collecting-jars.md) | Close, survey twice, remove; the fence is at the home, so no sender changed |
| [Large shards](large-shards.md) | Open files, long merges, 10 million parked workflows, waits without room, and restores |
| [Splitting by itself](splitting-by-itself.md) | Doubling by the median size and by lanes; the new shard's image; the map for clients; 300 nodes |
| [Namespaces](namespaces.md) | A prefix on stored names, and grants outside the interpreter |
| [Backup](backup.md) | A cut at one position |
| [The archive](archive.md) | A backup that goes on, a standby, and deeds that wait for a cut |
| [One cluster acts at a time](archive-lease.md) | The lease, and why every cluster with an archive pays for it |
| [A backup or a standby](backup-or-standby.md) | One gate holds all answers until the archive has them, and what that adds to an ack |
| [Proving disks](proving-disks.md) | Marks, a marked token store and the operator; what was deleted, and what that costs |
| [Rehearsals](rehearsals.md) | The README, the runbook and the alerts, followed to the letter |
