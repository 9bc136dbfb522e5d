# Back-pressure from a shard to the homes that feed it

**Problem.** A home's limit followed only its own lane. So when one shard could not keep up, every other home went on accepting purchases that needed it.
In a flash sale 11% of the other buyers were refused, and their p99 was 7.6 s. On 300 machines a leader at half its speed built queues of 5 s.

We first repeated that in virtual time: six nodes, twelve shards, 50 ordinary purchases a second, and a rush of 600 a second for 14 s. Each task takes 0.4 ms, and an approval one second. `BusyShardTest` keeps that setting.
When the rush was for one item, **nine in ten of its starts were accepted**. Their commits took up to 13 s, and in some seconds none committed at all.

## What a trace of the lanes showed

The earlier guess was that the hot lane has no room for its own home's starts. That is true, but it is the smaller part. We logged each lane's limit, lag, waits and task times four times a second, on three nodes with two cores and two lanes each.

| Second of the sale | 0 | 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| One lane's limit | 128 | 193 | 466 | 826 |
| Its lag, ms | 0 | 7 | 9 | 8 |
| A start, until it is durable, ms | 1 | 22 | 76 | 57 |
| A resume, ms | 1 | 74 | 170 | 259 |

**The limit ballooned.** It grew by a tenth whenever two probes of the lag were under 4 ms and any flow was at its share, which the hot item's always is. The lanes used only 35 to 65% of a core, since they shared their cores with the compiler, the collector and the log.
So the queue stood in the replicated writes and on other lanes, where the lag does not show it and no fair queueing protects a bystander.

## The design

**A start is tried before it is accepted** (`FirstStep`). The node that is asked runs the program on the input, grants every read of exact copies, and stops at the first wait. That shows the keys which the workflow needs first, and nothing of it is kept.
The first key takes 8 µs, and the whole first step of a purchase 45 to 50. It is done only for starts that join a standing queue, or while their home names a scarce shard. The whole step is run only while a shard is dead. One mechanism thus gives three things:

- A start that names no flow is in the flow of its first key.
- Starts whose first key is on a busy shard get a window of their own at the door, and a gate of their own at the home.
- A full backlog for a dead shard [refuses only those that need it](bugs/97-full-backlog-refuses-bystanders.md#the-fifth-step).

**A shard says how long commits wait for it**, in each vote and each check, if that is over 50 ms (`BusyShards`). Its homes then let in the starts whose first key is there at 0.5 to 1.25 for each commit that it serves (`Feed`).

## Options

All in virtual time, one seed each. A cell has the accepted purchases of the rush, and then the p99 from approval to ack of the rush and of the others, in ms.

| | One item | 50 items of one shard | 50 buyers of one shard | An even flood |
| --- | --- | --- | --- | --- |
| Before | 7,788; 13,253; 1,148 | 7,872; most had not ended | 7,602; 872; 627 | 7,797; 770; 702 |
| Busy is a wait over 50 ms, with three turns of lag in it | 1,755; 722; 239 | 2,134; 527; 256 | 4,537; 1,234; 403 | **6,925**; 599; 524 |
| Only the wait beyond twice the home's own counts | 1,525; 1,661; 364 | 4,201; 805; 575 | 5,371; 823; 598 | 7,832; 762; 685 |
| The busy lane's own home is paced too | 1,660; 1,390; 286 | 2,410; 576; 384 | 5,067; 1,105; 499 | 7,652; 734; 711 |
| The allowed wait is 50 ms plus twice the usual one, and lag is left out | 2,169; 1,516; 350 | 4,981; 715; 458 | 7,167; 674; 493 | 7,778; 747; 705 |

All of those rows but the first also paced a whole type, if most of its commits came to the shard from later steps. That [was removed](#a-collapse-of-our-own), so the third column no longer holds.
What is left is the last row, except that lag counts up to the length of the queue, and that a wait must be seen twice in a row. We did not repeat the table for that.

- **An absolute threshold lost.** In an even flood every lane is busy, and the slow loop through the homes then replaced each lane's quick one. Commits fell from 530 to 280 a second.
- **Lag alone must not count.** We found that by reading. A lane that is late whatever its load would say so for ever, and half a start for each commit would then starve all that needs it.
- **Stopping the starts while the shard is busy** was not built. A purchase's prepare comes a second after its start, so each pause would end in a second of full speed.
- **A window of open requests to each shard** was not built either. With 64 homes, even one request each is more than the queue that is wanted.
- **Trying the first step at the home** would need no field in the request. But each refusal would then cost a hop and a run on the lane that is short of time, and the door could not tell flows apart.

## On real nodes

Three nodes on six shared cores, with two lanes each. The sale offers 4,500 a second beside 250 others. Each row is one run, on a machine whose speed varied by half between them.

| | The sale accepted | Others refused | Their p99, with the wait to get in |
| --- | --- | --- | --- |
| Before, with named flows | 52% | 23.5% | 4,719 ms |
| With `Feed` | 52% | 0 | 575 ms |
| Also with [a bound on the limit](#a-bound-on-the-limit-which-lost) and [the ramp](first-seconds.md), and no flow named | 31% | 0.1% | 370 ms |

## A collapse of our own

The first design passed in virtual time and in the flash sale. In an ordinary flood on 12 quiet cores it then **halved the goodput in two runs of three**: from 6,700 to about 3,000 a second after four seconds, with 11 and 12 s to recover.
We found three causes by reading, and removed them together, so we do not know which mattered most.

- One pause between a prepare's arrival and its turn made the shard busy, and that was remembered for 6 s.
- Meanwhile each door ran the whole first step of every arrival. At 40,000 arrivals a second that is two lanes, which kept some shard busy. Virtual time charges nothing for a program's steps.
- A shard with a popular buyer paced all starts of the type, at half a start for each commit. The commit before "keep back-pressure to what is known to feed a standing queue" has that code, and its test.

## A bound on the limit, which lost

Against the ballooning, the limit went back to its resting value of 128 while the lane's writes took over 1.5 times their lowest time plus 16 ms, as in TCP Vegas. On loopback that cost nothing.
Six real machines, with round trips of 8 ms, then refused 6% of a calm 2,500 starts a second while their lanes were half idle. Pauses and jitter look like a queue to that rule.

We repeated it in virtual time, on the fleet of `BusyShardTest`. Links took 2 to 5 ms, and up to 29 from one node, and each lane paused about once a second. Each cell is one seed.

| Starts refused | Of 30,000 at 2,500 a second, with pauses up to 150 ms | Of 18,000 at 1,500, with tasks twice as slow and pauses up to 250 ms |
| --- | --- | --- |
| The first design | 735 | 3,151 |
| After the collapse was cured | 188 | 1,926 |
| The bound at 256 | 0 | 1,366 |
| **No bound** | 62 | 1,366 |
| No bound, and no shard is ever busy | 122 | 1,409 |

The last three rows differ by no more than chance, and no bound is the least code. The commit "Let the limit grow again while writes are slow" removed it.

## A budget for trials

**The independent check found that the trial of a first step could topple leaders.** In its flood, each first step computed for tens of milliseconds and read nothing. The door tried that step for every start that had to wait, including those that it then refused.
No queue bounds that work, since it comes before admission. Our wrong guess was that the watchdog, which stops a step after 80 ms, was bound enough.

`TrialBudget` now gives trials a quarter of a lane's time, and 50 ms in a row. A start that is not tried is in the flow of those that name none. The quarter is a choice: a purchase's trial is cheap, and should stay well below it.

| `SEED=206 verification/audit/run overload`, one run each on 8 cores | Verdict | Starts accepted |
| --- | --- | --- |
| No budget | Fails: the two nodes that are left keep losing their leaders | 1,248 |
| No budget, and each start names its flow, so that none is tried | Passes | 4,436 |
| With the budget | Passes | 6,920 |

The simulation cannot show this, since its code takes no time. The budget's author made the last run, with the checker's part unchanged. The flash sale was not timed with it.

## What is left

- The limit can still balloon when lanes share their cores with the compiler and the collector. [Its present rule](the-lanes-limit.md) lets such a lane be 12 ms late.
- A rush that only a later step brings to a shard, as by one buyer, is not slowed.
- Transactions are not paced. They name their keys, so the door could give them the same windows.
- At a home, the starts that need a busy shard wait in order of arrival. Where each door sends only a few a second, as on hundreds of nodes, a buyer of another item on that shard waits with the rush, and may be refused with it.
- A first step that reserves, or that reads by a pattern, shows no key or only one.
- The first second of a rush is let in at the homes' full speed, since checks cost the shard much less than commits do.
