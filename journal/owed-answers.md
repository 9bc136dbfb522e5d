# Holding starts for what accepted work still owes

**Problem.** When services say 202 and post their answers over a bounded pool of HTTP/1.1 connections, a flood aborted nearly every accepted purchase. We repeated that first on 804cb734:
three nodes of one core, four suppliers, 24 connections, quotes that time out after 4 s, and 1,500 purchases a second from clients that retry. **20,209 of 21,104 accepted purchases aborted**, 24 a second committed,
and 66 were refused. So did all 3,221 that were accepted in the ten seconds after it. The backlog lay at the sender, and every limit in Fermata saw only what had arrived.

A service's rate and a standby whose store is away do the same: the timeout runs while Fermata keeps the call back, and starts go on being accepted.

## The design

**One gate for each type at each home** (`StartGates`, `StartGate`). It replaces `BacklogLimit` and the standby's own refusal. It is no queue of its own: starts wait in the lane's scheduler, whose flow asks the gate,
and the excess waits at the `Door`, which now has a window for each type. So a type that is held back holds back no other.

| The queue | What the gate knows | What it does |
| --- | --- | --- |
| Behind a rate or a limit | The calls that wait, and how fast they leave (`HeldCalls`) | Shuts once a new call would wait for half of its timeout |
| Behind a standby | How late the next cut is | Shuts after 1 s, and refuses at once after 11 |
| At a sender of posts | The age of each post (`SenderQueue`) | Paces the starts |

**No clock is stopped.** A timeout that stood still while Fermata held its call would need a stored field, a rule for rewinds, and a new meaning. Holding starts keeps the meaning, and only calls from before can time out.

**A post that is not the last gets its receipt at once.** All answers waited up to 8 ms in the home's batch, for the append that they might cause. Only the last usually causes one.

**The door parses a start's type.** It kept bodies unparsed before. A waiting start is now charged for its body twice.

## Seeing a queue that is somebody else's

| Option | Why it lost |
| --- | --- |
| Little's law: hold starts while the open 202s would take over a second (`experiments/owed-answers/littles-law.patch`) | It ends the aborts, but leaves a queue of 2.3 s. And open 202s over the rate of posts is the service's own time plus the queue: a service that takes 3 s, or an approver who takes a day, would be held for good |
| Count a sender's busy connections at the gateway | Not built. The size of a pool is unknown, the first connections of a last-in-first-out pool are always busy, and a proxy hides all of it |
| The shortest age in an interval, as in CoDel | Not built. With a pool for each node, one of them queues while the others are empty, so the shortest age never rises |
| A pause as long as the queue, after which the age is the new base | Not built. Homes share a pool, so one that pauses alone drains little, and takes the queue into its base |
| The mean age against its lowest value, with a pace below the rate of service. If the posts thin out and stay late, the service has become slower | Built first. It cured the flood in virtual time at once. But when a service merely went from 50 ms to 1.5 s, the pace halved in each round trip until it was a tenth of the trade, and **1,397 of the first 2,500 starts were refused** |
| **The same, but the pace falls to half of the best recent rate and no lower, until a trial has shown that the ages respond** | Chosen. That slow service now delays starts by about a second, once, and none is refused |

The harm of a false alarm has to be bounded by construction, since nothing tells a slower service from a queue until less has been put in.

Only calls with a timeout count, and a queue may use a hundredth of it. Without that, the standard purchase would set it off: its approval is due a second after it was submitted, so its age falls
to nothing while starts wait at the door, and afterwards looks like a second of queue. That part is a choice. It gives 40 ms for a timeout of 4 s, but 300 ms for one of 30 s.

**Wrong guesses.**

- That the pace should recover by the round trip that it last saw. After a cold start that was 2 s long, and a node with time to spare refused starts for 18 s. It now follows the current round trip.
- That homes which share a sender would get equal shares. A pace that grows and shrinks only by factors keeps whatever shares it began with: one home had 120 starts a second and another 35. A part of the growth is now the same for all.
- That the two signals are independent. A call that has waited for its rate is posted late too, so posts are ignored while their service has calls waiting.

## The door: flows, refusals and Retry-After

Clients may name a flow in a header, and the flows take turns at a window. So only a flow that asks for more than its share grows old enough to be refused. Only running a purchase shows its item, so [the door now does that](back-pressure.md#the-design) for those that name none.

Three times the limit with three repeats makes five to nine refusals for each accepted purchase. The door allowed four early ones, so the rest took 5 s each, and the repeats outlasted the flood by 13 s. A lane that is on time now allows twelve.
Twelve on a late lane too made 66,374 refusals in `DoorTest`, where clients repeat at once. One allowance for all of a lane's windows left 205 requests waiting in `ColdStartTest`, where 146 remain with one for each. So only the extra eight are shared.

`Retry-After` spreads those who wait over the time in which they could all be refused early. A longer one would not thin out clients that repeat a fixed number of times, and would only make the flood's tail longer.

## Where a flood's time goes

Three nodes of two cores with one lane each, on a crowded machine, at 3,600 purchases a second with answers inline. The lanes were 85 to 95% busy, and on average 4 ms late. The figures are a lane's means over a second, from several such seconds.

| Step | Waits in the scheduler, ms | Then takes, ms |
| --- | --- | --- |
| A start, until it is durable | 70 to 150 | 20 |
| An answer, until it is durable | 3 | 21 |
| The last resume, with its commit, and the earlier ones | 1 | 42 |
| A prepare, within that | 4 | 18 |

So **accepted work hardly queues in the scheduler**. Its 90 ms at the median are replicated writes of about 20 ms each, against 5 when calm, since each is several turns of lanes that are all full. A limit that follows the wait in the scheduler, as in CoDel, would have nothing to follow.

**The tail of over a second is probably the load generator's.** In two runs it hit only purchases that could have got in while the driver used 2.5 to 3.3 of its four cores, and not its usual 1.3. We guess that its collector ran then.
We had guessed at the small share that one item's resumes have. Eight times that share made no difference (p99s of 180 and 985 ms without, 253 and 184 with).

One run of 804cb734 changed the limit's settings every 13 s. The rows without a stall of the driver:

| Target lag, ms | Lowest limit | Commits a second | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| 8 (kept) | 64 | 2,278 | 68 | 160 |
| 4 | 32 | 2,116 | 59 | 151 |
| 2 | 16 | 1,485 | 34 | 106 |
| 2 | 8 | 1,590 | 35 | 118 |

A third of the throughput buys a third of the wait, so we left the settings alone.

## On a quiet machine

Three nodes on 12 cores of a 32-vCPU AMD EPYC, with nine shards. All but the inline flood shared the machine with another of these runs, and had a driver of only four cores. The floods lasted 30 s, and not a minute.
**These are one or two runs each, and not three.** The virtual CPUs waited 22 s for their host during the runs of the old code, and 1 to 9 s during the others. Every run's results were checked, and none was wrong.

| | Before (the commit before the gates) | After | Target |
| --- | --- | --- | --- |
| Posted flood: aborted or timed out | It collapsed while it warmed up at 800 a second, and never found a limit | **0; 0** | 0 |
| Goodput, in limits | | 1.16; 1.11 | 0.9 |
| p99, and that of the second half, ms | | **670**, 166; **162**, 124 | 150 |
| Normal again, s | | 5; **6** | 5 |
| Inline flood: aborted; goodput; normal again | Not run | 0; 1.48; 5 s | 0; 0.9; 5 |
| p99, and that of the second half, ms | | **421**, 155 | 150 |
| Mass approval over 1,000 connections: all answered, s | Not run | **39** | 25 |
| Needless aborts; others refused; their p99, ms | | 0; 0; **764** | 0; 1%; 250 |
| Flash sale at 9,000 a second: the sale refused; others refused | 27%; 26% | 39%; **11%** | 1% of the others |
| The others' p99, with the wait to get in, s | 4.7 | **7.6** | 0.25 |

The goodput is compared with the limit. The most that a cluster can commit is higher, and we did not search for it.

## Sleepers

A crowd's answers and resumes were in the same queues as those of new purchases, and any of them that waited for a second held back all starts. Workflows that began over 5 s ago are now a tenant of their own.
While their work waits, starts keep an eighth of the limit. With half, as any other tenant has, a flood of purchases that park for long would let in more than it can finish.

At three tenths of the size, on three lanes, the others' p99 was 393 ms and none was refused. While the quotes came, their resumes took 11 to 15 ms. While the approvals came, the lanes were 8 ms late,
a replicated write took 30 to 50 ms, and the others' resumes 66 to 114, though they hardly waited in the scheduler.

## In the simulation

The story `PostedFlood` draws a pool, a service's time and a flood of two to four times what that pool can answer. It fails if an accepted purchase aborts. **Two of its first 24 seeds did.**

Homes share a sender. One of them ran its trial just as the common queue was at its top, saw ages that stood still, and took 1.1 s for the service's own time. Its pace ended, it let in three seconds of waiting starts at once, and it measured that rush as its best rate.
So a wrong verdict has to be harmless too. The pace after a trial is now twice the best rate, and doubles in three round trips.

| After a trial that finds no queue | Seeds that abort | The slowest start when a service only goes from 50 ms to 1.5 s, over eight seeds |
| --- | --- | --- |
| No pace | 2 of 24 | Not measured |
| The best rate, doubling in two round trips | Not run; 0 of 64 with three | 1.6 to 3.3 s |
| **Twice the best rate, doubling in three** | 0 of 64 | 1.4 to 2.2 s |

## Calls that Fermata withholds

`bench withheld-calls` takes a standby's store away, kills a shard's majority with and without a standby, and gives the suppliers a rate for a third of the trade. Its first runs on quiet cores met the target but for the rate, where 45 of 10,000 later purchases timed out.

The gate let starts in unpaced while the wait was under a quarter of the timeout, and from there at two starts for each call that left, although each start makes ten. A home gets its permits in bunches, so each bunch made the wait look short, and all that had waited rushed in.
The gap between starts is now the time that their calls take to leave, times the wait as a part of half the timeout.

Five nodes and their driver on three busy cores also missed the other targets: 26 later purchases timed out under a standby, and 14 bystanders of a dead shard were refused. We did not look into those runs.

## One owner for each backlog

| Was | Is |
| --- | --- |
| `DeferredWorkflows`, `Overflow`, `Gathering`, and the bound in `WorkflowScheduler` | `Backlog`: a home's runnable workflows that no worker has |
| The lines of `ActiveRuns`, with a rule of fairness of their own | Tasks in the lane's scheduler, behind a gate that is open while there is memory. So they are fair between sleepers and others too |
| `Assignments`, `RunPermit`, `StartGates` | They stay, and hold no queue: who runs what, a run's place in the scheduler, and whether a start may pass |

So accepted work waits in two places, a home's `Backlog` and a lane's scheduler, and starts wait at the `Door` before that. We did not merge the first two. One is a workflow that costs no memory and outlives its leader, and the other a task of a few milliseconds.

The seven delays for batching still have no one owner.

## What stands in the way

[The first seconds of a flood](first-seconds.md) and [the flash sale's bystanders](back-pressure.md) have pages of their own.

- **The pool's floor.** 96 connections carry 17,000 to 19,000 posts a second, so one post takes 5 ms with its way there and back. It needs one replicated write. A service that needs more should post many answers in one request.
- **A mass approval is bound by the processors.** It took 401 CPU-seconds, which is 33 s of 12 cores, on nodes that had run for half a minute. 25 s need a quarter less work for each answer.
  The others' wait is the lanes' lag during the approvals. A lower target for the lag while a crowd waits would halve it, by the table above, and make the approvals half as long again.
