# A fair share of each lane

**Problem.** In a trial, one team's batch raised another's median from 19 to 1,070 ms. The targets were that a batch at most doubles it, that two busy namespaces get half a lane each, and no new feedback loop.

A bystander waits in three places, and each has its rule.

| It waits | The rule | Where |
| --- | --- | --- |
| Behind the batch's starts | Windows and queues for each namespace | `Door`, `LaneScheduler` |
| For some twenty turns of a lane that the limit keeps 8 ms late | While several namespaces use the lane, the same limit aims at 1 ms, and its floor is 8 for 64 | `ConcurrencyLimit` |
| For a long step before each of its own | A token bucket of measured time: half the lane, or an nth among n busy ones. The least used goes first | `Share`, `Steps` |

A namespace uses a lane for 5 s after its last task there. One that is alone is neither timed nor limited. Prepares, the shards' upkeep and the triggers' controller count for nobody, or every lane would always be shared.
Answers are charged but never rest, since a waiting answer holds up all timers of its lane.

## On a real node

`experiments/fair-share/run 1 CORES CORE`: one node with one lane on two cores of a crowded machine, with TLS. The shop runs 50 small workflows a second, and its median alone is 1.6 to 3.2 ms, from start to ack.
Each figure is one run of 5 s. The tokens' namespaces did not exist yet, so a patch told the teams apart by the first letter of an id, and gave reads and large bodies to the neighbour.

| The neighbour's batch | Median in one namespace, ms | Queues and buckets | And the 1 ms target | Times the median alone | The batch's rate, before and after |
| --- | --- | --- | --- | --- | --- |
| Small workflows, from 512 clients | 83 | 22 | 6.6, 6.3, 5.3 | 1.8 to 2.2 | 5,006; 4,775 to 5,801 |
| Steps of 5 ms | 554 | 4.9 | 4.9, 4.9 | 2.1 to 2.6 | 199; 106 |
| Reads of 10,000 rows | 14 | | 5.2, 4.2 | 2.0 | 70; 33 |
| Transactions of 2,000 puts | 26 | 24 | 13.8, 13.6, then 9.6 | **6** | 67; 63 |
| 150 parents of 1,000 children | 73 | 57 | 10.6, 11.8, 9.9 | **4.6 to 6.2** | |

| Two batches, a second | In one namespace | In two | Each alone |
| --- | --- | --- | --- |
| Small and small | 2,228 and 2,480 | 2,553 and 2,565 | 5,006 |
| Heavy and small | 176 and **656** | 109 and 2,170; 107 and 1,597 | 199 and 5,006 |

One last run of the first three kinds had no patch, but two namespaces with real tokens. The medians rose from 3.1 to 5.7 ms, from 2.7 to 4.8, and from 2.5 to 4.8.

So the first target is about reached for three kinds, and **missed for two**, where a batch adds 8 ms. Half a lane cannot do much better than doubling: that is 1 / (1 − ρ).
What is left is work that passes no queue, and so is charged to nobody: applying a large commit, reading parents, replication, and the collector's pauses. During the large transactions the lane was 66% busy, and each of the collector's threads 17%.
Small starts beside heavy steps get only 32 to 43% of their rate, probably since those steps keep the limit low.

**Not measured:** several real nodes, and far networks. A shared lane that is always late stays at 8 tasks in progress, which costs more throughput the longer a replicated write takes.

## In virtual time

`ShareTest` has the halves and thirds, with tasks of 1 to 20 ms. `FairShareTest` has three whole nodes, whose every task takes 0.1 ms, and 3,000 clients that put without pause.
It was first written to demand the target, and failed: **the shop's median rises 7.8 times** there. No time passes inside a task of that model, so the buckets do nothing and the lanes stay full.
It now demands only what the queues and the limit give: a tenth of the delay that the same batch causes in the shop's own namespace.

## What failed

- **Charging a large request for the time that its lane was blocked**, as `LargePermit` measures it: 13.8 ms before, and 13.6 after. It was dropped. Letting the large flow's share fall with the limit, to one request at a time, gave the 9.6.
- **Noting use only when a task arrives.** A backlog then stopped counting after 5 s, and in `ShareTest` tasks of 20 ms took 72% of the lane from tasks of 1 ms. The first guess, that serving the least used first would mend that, changed nothing.

## Not built

- **Only serving the least used first**, as first designed. The lane then stays full, and a request waits for a neighbour's step before each of its own: ten steps beside tasks of 10 ms take 100 ms, and at most 21 with rests.
- **A small fixed limit on a shared lane.** One quiet team would then slow a busy one on a far network, with the lane idle.
- **Charging a prepare to its channel's owner.** Another team's purchases of granted stock would then keep out the warehouse's own starts.
