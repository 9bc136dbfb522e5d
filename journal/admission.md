# One admission at the door, and one at the home

**Problem.** Seven mechanisms could refuse a start, and three of them adapted, one behind the other: a congestion window at the first node, which narrowed on refusals;
that lane's scheduler; and the home's. Each of the last two shortened its queue after a refusal of its own. So the home's queue had to grow to 2 s before the window learnt anything,
every refusal took 5 s, and a start was parsed before it could be refused. Two special cases sat on top, for bugs [96](bugs/96-many-successors-crowd-out-clients.md)
and [97](bugs/97-full-backlog-refuses-bystanders.md). [The scheduler's page](scheduler.md) has how it came to that.

## The design

**The home measures, and the door obeys.** The one measure of load is still the lane's `ConcurrencyLimit`. When a home answers a start, it sets one bit if another has waited there for over 50 ms.
The `Door` of the lane that received the start keeps a window for each home: one narrower for each answer with the bit, and one wider for each without. That is still a loop, but it has no measure or target of its own.
The excess waits at the door, unparsed. The home's other refusals (the queue's bytes and age, the log's backlog, the backlog of workflows) are fixed bounds.

| Gone | What does its job |
| --- | --- |
| `StartWindow`, `PendingBytes`, and the first node's pass through its scheduler | `Door` |
| The scheduler's shortened wait after a refusal, and its exception for short queues | The bit keeps that queue short |
| `isStarved`, and the turns between promised and refusable flows | Children are a tenant |
| `BacklogKinds`, which parsed transactions | A count by type, and no refusal during an outage |

**Tenants.** A `LaneScheduler.Tenant` has its own queues for all classes, an equal part of the limit, and a backlog that holds back only its own starts. There are three: clients, children and triggers.
A namespace would be a further one, with a `Door` of its own. Shares are counted in tasks in progress, and not yet in lane time.

**When the door refuses.** Cold code cannot be told from a flood in its first seconds, so a start may wait 5 s, in order. After one refusal, or once half of the room for waiting is used,
the newest goes first and the others are refused after 0.5 s. Early refusals are limited to four for each workflow that is let in, and two for each transaction, until two thirds of the room are used.

## In virtual time

Three nodes, whose tasks each take 1 ms, sustain about 85 small orders a second. A refusal costs as much as any task there. The figures are of seconds 10 to 25 of one seed. `OverloadTest` keeps such runs.

| Offered a second | | Commits a second | Refusals | Their median, ms | Approval to ack p99, ms |
| --- | --- | --- | --- | --- | --- |
| 60 | Before; after | 59; 59 | 0; 0 | | 546; 548 |
| 360 | Before; after | 83; 83 | 4,144; 4,385 | 5,035; **720** | 1,801; 1,449 |
| 360 for two items, each repeated three times at once | Before; after | 64; **73** | 11,867; 11,920 | 5,051; 4,666 | 2,316; **1,294** |
| 1,200, repeated likewise, with tasks of 0.3 ms | Before; after | 326; 359 | 33,457; 44,216 | 5,034; 2,960 | 1,154; **404** |

Those runs allowed eight early refusals for a start. `ColdStartTest`, whose clients never give up, then failed, and chose the number. It allows 180 waiting requests, and the old code left 163.

| Early refusals for a start | 8 | 3 | 0 | No limit, after 1 s |
| --- | --- | --- | --- | --- |
| The bit goes by age | 302 | **175** | | |
| It also needs 16 waiting starts | 223 | 177 | 123 | |
| It goes by that length alone | | | | 296 |

So early refusal and recovery from insisting clients do pull against each other. Three for all had no margin either way: after a rebase, both that test and the one of early refusals failed. So the number now goes by what a start costs, which leaves 169. A flood of workflows is refused early up to five times the capacity, and one of transactions up to three.

**Wrong guesses.**

- That a queue's length is the better signal, since it needs no constant of time. Sixteen starts are over a second on a slow home, and accepted starts waited 2.1 s at the median, for 0.6 s by age.
- That half of the room being used should count against every home. A dead home's queue then got a healthy one's burst refused. Only the longer queues are marked.
- The first test of cold nodes offered a quarter of the capacity to nodes that were five times slower. That is more than they can take: the old code refused 209 starts, and the new 203. It offers an eighth.

## On real nodes

All are single runs of **one node on one core** of a crowded machine, whose compiler shares that core. The later build also has other changes that made a purchase cheaper, so throughput does not compare.

**The rush for two items over HTTP/1.1** (`experiments/admission/rush`): 1,800 purchases a second for 30 s, about three times what the node could take, from clients that repeat at once for 3 s.

| | Commits a second, by 5 s | Median refusal | Connections that the node closed, a second | Aborted |
| --- | --- | --- | --- | --- |
| Before | 293 to 819 | 5.0 s | Up to **3,941** | 0 |
| After | 489 to 793 | 1.4 to 2.8 s | Up to 42 | 0 |

A start that waits holds its socket, and a node gives clients two fifths of its descriptors: 8,000 here. Five seconds of the excess took them all, and every new connection was closed, whether it brought a poll, a reply or `/v1/cluster`.
That is the likely cause of the rush in which no node answered operators. **Its late quotes did not come back** in these runs, before or after.
A socket is now charged to the door's memory at the same part that it is of all sockets. At 3,000 a second the sockets still ran out, since three early refusals for a start were too few. So the last third of the room lifts that limit.
At 3,000 a second for 40 s, on a node that was still cold, no connection was then closed, and `/v1/cluster` always answered.

**`bench overload --variant flood`**, over HTTP/2, whose clients try four times, which makes about ten requests for each that fits:

| | Sustained | Commits a second in the flood | Sent answer to ack, p50 and p99 | Memory grew | Recovery, s |
| --- | --- | --- | --- | --- | --- |
| Before | 696 | 785 (113%) | 44, 172 ms | 1.27 times | 20 or more |
| After | 941 | 760 (**81%**) | 43, 210 ms | 1.21 times | 18 |

Both miss the 10 s for recovery: with so many repeats refusals take 5 s, and a client's four tries outlast the flood. The share of throughput is worse. The flood was a third larger, and more of it was refused within the window; we did not separate those from noise.

## What the admitted path costs

By profiles of real nodes, for admission, the front end, the shard's filters, supervision and metrics together: **75 µs and 13.8 KB** a purchase before, on three nodes at 1,500 a second.
Afterwards, on one node in a flood, they took 3.3% of the node's time, where they had taken 3.5%: about 50 µs and 13 KB for each purchase *and its three or four refusals*. Those two runs do not compare well.
In one thread, the package `admission` went from 4 to 1.8 KB, and stayed at 10 µs on busier cores. **The aim of 30 µs and 5 KB for all of this is not met.**

- A task is now its own permit and its own link in the queues. `FairQueue`, `Task` and `LaneScheduler` allocated 4.0 KB, and now about 1.
- The watchdog slept after one quiet tick at first. At 25 purchases a second, parking and waking were then a third of its 0.36 ms a purchase, so it sleeps only after 25 ticks.
- Repeating timers are not worth a mechanism. Without the replicas' saves they took 13 µs a purchase under load, and 0.37 of the 8.4 ms at 25 a second on one node.

## Nodes that stay unready after a restart

`experiments/admission/unready.py` restarts one of three nodes on three cores, under about 270 writes of 20 KB a second. It was unready for 32 s: 10 s until it listened, and then catching up for 20 s,
while its warm-up, which needs 10 s of a core that it did not have, ran into its limit of 25 s. Nothing was stuck, and admission has no part in it. A cold node that lags may then also be
[set aside as slow](checks/2027-01-06-third.md), which would explain the 60 s that were seen. We changed nothing.

## The door's sweep

Serving the triggers' reads first left `ColdStartTest` 20 more waiting requests. Sweeping the door every 125 ms, and not every 25, took it from 203 to 147, with a few unrelated changes between the two runs.

## A trigger's read waited for itself

Seed 389 always had one task queued at its end. A trigger's reads and their scans are both served as resumes, and were one flow. If one lane had both, and reads filled that flow's share,
the scan waited until its own read's permit lapsed. The seed's limit of 16 makes that share one task. A read now has another flow than its scans, which `ReadQueueTest` shows.
