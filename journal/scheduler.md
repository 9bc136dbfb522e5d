# One scheduler and one limit

Starts have since got [one door](admission.md), which replaces what this page says of their refusal.

**Problem.** Five mechanisms refused or delayed work, and none covered reads. So a stall could become a lasting collapse, and a crowd's
receipts were held back on idle lanes. [Crowds](crowds.md) and [overload](overload.md) describe them.

This page was written by a reviewer. The measurements that chose the scheduler's shares were not kept.

## The design

Each lane has one `LaneScheduler`. It serves six classes in order, and the flows of a class in turn; a flow is usually a channel. Each class stops at
its own multiple of one `ConcurrencyLimit`, which follows the event loop's lag. Starts and reads are refused by their time in the queue.

Two choices survive in its history. Reads wait their full time, now 5 s, before they are refused, since a quick refusal only multiplied the requests of clients that
retry. And the limit is on work in progress, since [a limit on rate swings](overload.md#three-ways-to-refuse).

## Did it replace the others?

Yes. `Admission`, `Ration`, `Crowds` and `Heat` are gone, and child starts and reads go through it. Beside it are fixed bounds on memory, which
do not adapt: the log's backlog, bodies that wait for a shard, rows that reads have gathered, open requests and operators' questions. Two things still pace
work outside it: the worker's queue for programs that have used up a slice, and the slices in which a shard wakes watchers and contenders.

## Where it missed at first

[The runs of that time](earlier-scenario-runs-mixed.md#stalls-crowds-and-size) have the figures.

**A cold start with four reads for each purchase collapsed**, until [the fix below](#the-collapse-with-reads). That is 2,500 purchases and 10,000 reads a second among 20 keys, on 12 cores, and each refused read is sent again after a second.
We had guessed that the driver was the bottleneck. It is not the cause: with 8 cores for 4 it resends more, and the collapse is deeper. The nodes' metrics showed three loops, of which two are fixed.

1. *Held calls fed their own queue.* One node had 60,000 calls waiting and 1,600 in flight. Once more were held than a service's limit, every new call was held too, and a busy log
   claims only 32 at a time. New calls now pass while the service has room (`HeldCallsTest`).
2. *Reads were refused after most of their cost.* A lane that leads no shard is always on time, so its limit rose to thousands, and its reads waited a second at the shards to be refused there. With no purchase
   starting, the shards refused 103,000 scans a second, and 2,700 reads were answered. Slow reads no longer raise the limit. In the same state 69,000 a second were then answered.
3. ***Refusing is itself the load. This was only half of the truth.*** While the code is cold, over 100,000 reads pile up. Each is parsed before the scheduler sees it, and waits 2 s in the heap. At 50,000 refusals
   a second the collectors took five of the twelve cores, and fewer purchases ended than began. Starts are hardly refused meanwhile, since a purchase that waits for a service is in no queue of the scheduler.

| One run each | Driver on 8 cores, alone | Driver on 4 cores, beside other clusters |
| --- | --- | --- |
| Before | No recovery in 55 s; 50,000 purchases open | No recovery; acks 144 s late |
| With the first fix | No recovery; 25,000 open at most, then about 14,000 | Purchases caught up after about 55 s of load, and reads as the load ended |
| With both, on a host that was short of processor time | **No recovery** while the load lasted; 72,000 open | Both caught up after about 60 s of load, **where the target is 30**. They fell behind again later, with the driver collecting on 2.4 of its cores |

The hosts of the last two rows differed, so they do not show whether the second fix helps or harms purchases. No run got as far as its check of the results.

**The first two crowds.** Other purchases' p99 was 146 to 319 ms in the variants that run first, and 46 to 144 ms in the next four. The first run
was the worse throughout, and its neighbour was parking a million workflows. We suspect code that has not been compiled, as [before](crowds.md#three-humps),
but did not change the order to test that. Receipts now take 0.1 to 0.4 s at the 99th percentile (once 1.07 s), where they were held for 1.2 s.

A later run of one cluster, just before `b6522512`, settled five variants within 0.88 s, but other purchases' p99 was **327 to 551 ms** in all five. So cold code is not the whole cause.
Its host was short of processor time, and we do not know whether that or a change since `4b396e2` made it worse. Two attempts each had one run of the first variant, beside an overloaded cluster, and showed no gain:
twice the share for a flow of resumes (1.12 s, 562 ms), and two compiler threads for four (1.16 s, 617 ms). Neither was kept.

**Tasks of very different cost.** Large requests now [count by their cost](costly-requests.md#floods-of-large-requests). A flood of them leaves gaps of 1.1 to 1.2 s, where it left 10 to 13.

## The collapse with reads

We reproduced it on three virtual machines of 4 cores, at 1,500 purchases and 6,000 reads a second, and printed each lane's waits by class. **The lanes were on time, and a fifth of the processors was idle**,
while each node answered 1,000 to 2,000 reads a second and refused 10,000. So the collector was not the cause, and neither was parsing. The loop was this:

1. A lane that receives many requests spends most of each round on its sockets. Accepted work may then run for as long again, but scans could not.
2. So on the busiest node a scan of 40 µs waited for 200 to 350 ms, and its read held a permit on another lane meanwhile.
3. With 96 permits a lane, and 200 ms for each, at most 480 reads a second were served. The rest were refused, came back, and made the rounds longer.

Three changes went in together, and we did not measure them apart:

- **Scans share the time that accepted work gets**, after it.
- **Equal reads that wait on one lane share a snapshot** (`ReadQueue`), so a backlog of popular reads gets cheaper as it grows. Only a read that has not started can be joined, which keeps the order in real time.
- **A read waits for 5 s in place of 2.** Waiting costs no processor time, and a backlog of N reads now causes N/6 refusals a second in place of N/3.

The same machines then caught up 24 s after a cold start, and 6 s after a freeze. With 10,000 keys, where few reads are equal, and 1,300 purchases a second, it took 24 and 8 s.
[The earlier figures](earlier-figures-ffe18162.md#stalls) have the scenario itself.

We did not change the heap's soft limit, since the collectors then took under a third of a core on the node that we watched. We also left out backpressure through HTTP/2's stream limit, which would hold up
the purchases and answers on the same connection. The driver still repeats a read after exactly a second. The Java client now adds jitter to `Retry-After`.

**Reads of many shards** (seed 5008295). Two triggers read every key in the same instant, once a second. The first filled the shrunken queue, and the second was refused at its first shard. That query is now
sent again for up to a second. Our first guess was that a read crowded itself out, and waiting for its other queries did not cure the seed.

## Starts that are repeated for ever

`bench stall-requests` has clients that repeat each refused transaction or start after a second. It showed two things.

**Child starts starved.** Each client's start is a flow, and all children of a type are one. On nodes of one core, a node had accepted 50,891 parents and ended 51,761 workflows, so almost no child had run.
Promised and refusable flows now take turns.

**Transactions can still keep a cluster overloaded after a cold start.** It was [fixed later](bugs/73-cold-cluster-stays-overloaded.md). All retries for one home meet on its lane. In the worst run that lane refused 30,000 starts a second, and did not recover in 66 s.
We made two attempts, on three virtual machines of 4 cores, with transfers among 20 accounts. Both are in [experiments/admission](experiments/admission).

| | A second | Seconds from a cold start until nothing is refused; all nodes freeze at 42 |
| --- | --- | --- |
| As it is | 6,500; 7,000; 7,000 | 27; under 27; under 36 |
| Each lane sends at most 4,000 refusals a second, and delays the rest | 6,500 | Not in 66. This is the worst run above: the lanes stayed just under the bound, so it ran much as without it |
| At most 1,000 | 6,500 | 57 |
| The first node sends a refusing home at most twice what it accepts | 7,000; 7,000 | 60; under 48 |
| The same, and at most 4,000 refusals | 7,000; 7,000 | Under 36, but not within 20 s of the freeze; over 48 |

We do not know what these machines sustain. Their p99 at these rates was about 100 ms or more, so the rates are above 70% of it. The bound on refusals is on the wrong lane. The throttle probably lost because a home
that refuses nothing lets its queue grow again, so that the overload comes in waves. We would next keep the backlog at the first node, behind a window for each home.

## The crowd on quiet cores

There was no regression: on a quiet machine only the first variant missed, with a p99 of 132 ms. The worse figures above were those of busy hosts. On virtual machines, other purchases waited longest in the first 100 ms.
A quarter of the lanes' samples there were reads of the store, which a home made for each answer only to learn its flow. A home now caches the flows of workflows that leave its memory (`FlowCache`).

| One run each, on virtual machines | Mean wait of the purchases due in the first 20 ms | Other purchases' p99, ms |
| --- | --- | --- |
| Before | 118, 107 | 122, 128 |
| With the cache | 46, 96 | 132, 279 |
| With it, and no rise of the limit for a flow at its share while permits are slow | 68, 78 | 118, 133 |

There the p99 comes later in the rush, and neither attempt lowered it. On the quiet machine the cache gave 75 and 79 ms, so we kept it. It has 16,384 entries a shard, so it helps little among a million sleepers.

## Stalls soon after a start

We met one, 10 to 15 s into the load: no node received anything, and then all got a burst. In the next run it came as the driver's heap first grew from 0.5 to 2.4 GB. Runs whose driver had touched
its heap beforehand showed no such gap. So [fresh memory](jvm.md#fresh-memory) is the likely cause, and a node's heap grows in the same way. We have not shown it for the nodes.

## The collapse with reads, on the last code

`bench stall --variant given --rate 2500 --reads 4 --keys 20 --shards 12 --loops 4` ran once at `9f71a4b2`, on 12 quiet cores, and met every target.
It recovered 18 s after its cold start, with 14,674 refusals meanwhile, and within 2 s of each freeze. The p99 was then 39, 35 and 33 ms, and memory grew 1.11 times.
At half the rate on 6 slower cores it [had not recovered](earlier-figures-ffe18162.md#stalls) from its cold start in time.
