# Starts give way to a queue that no lane can see

**Problem.** On 78 machines at twice the peak, accepted purchases waited 13 s at the p99 from their last answer. Only 6.5% of the starts were refused, no lane ran for more than 0.69 of its time, and most of a machine's work was packets outside the lanes.

## What really queues

`UnevenMarket` is that setting in virtual time: eight machines, seven shards, and every fourth machine half as fast. A purchase takes stock, gets three quotes and an approval after 6 s, and takes from an escrow. Each machine has one queue for its packets, its calls included.
The figures are virtual milliseconds from an approval to its ack, of one seed. [`Uneven`](experiments/admission/Uneven.java) prints them.

| What is full, at 400 a second for 24 s | Refused of 9,600 | p99 |
| --- | --- | --- |
| The lanes: a task takes 200 µs | 1,165 | 652 |
| The packets' queue: 130 µs a packet, and 20 a task | **0** | **16,273** |

The second row looks like the real machines. The lane's limit followed only the loop's lag, which was 0. Permits lapse after 250 ms, so a limit of 128 lets in 500 starts a second however slow the writes are, and a home is offered a tenth to a third of that.
That this is what happened on the real machines is an inference. Nobody measured their queues.

**Wrong guess:** that the fault lies in the participants' or the sleepers' shares, which would then starve accepted work inside the scheduler. With full lanes those did well.

## The rule

A leader times its replicated writes, from the proposal until they are applied (`WriteDelay`). What they take beyond the recent minimum is a queue: in the machine's network, its disk or its followers.
While even the quickest write of a step has waited for 25 ms, plus four turns of the lane's lag, the limit for starts falls by a tenth in each step, down to one. Otherwise it rises by as much. Accepted work counts against that limit, and keeps its own room.

So a slow machine sheds the one load that it can shed: new purchases whose home it is. It goes on serving as a follower and a participant for the others.

| Offered a second | | Refused | p99 of all | p99 by when they started, in steps of 6 s |
| --- | --- | --- | --- | --- |
| 250, for 18 s | Before | 0 | 637 | 886; 70; 29 |
| | After | 0 | 351 | 473; 252; 29 |
| 375, for 24 s | Before | 50 | 49,936 | 1,119; 45,376; 52,408; 44,129 |
| | After | 266 | **541** | 743; 349; 413; 173 |

The rows "after" are of two drafts that differ from the landed rule in its details, and all four predate the cheaper purchase that landed in the same hour. **The target of 500 ms is met only from the second wave on.** The first wave was let in before any of its commits had come.

## Options

| Variant | Offered | Refused | p99 | Verdict |
| --- | --- | --- | --- | --- |
| A target of 50 ms, and only starts count against their limit | 400 | 106 | 3,318 | Commits must take the starts' places |
| All work in progress counts | 401 | 36 | 1,060 | |
| That, and 25 ms, with the minimum kept for 5 to 10 s | 402 | 867 | 654 | |
| The minimum kept for 2.5 to 5 s, in the lane's one limit | 500 | 1,757 | 647 | The basis of the rule |
| Kept for 10 to 20 s | 502 | 1,621 | 594 | A lasting change of latency would refuse starts |
| Votes also report the delay, so that other homes pace that shard's first keys | 501 | 1,666 | 732 | No gain |

[The patch](experiments/admission/write-delay-variants.patch) has the switches of the first draft. One run of 60 s at 450 a second stayed at 330 to 420 in five of its eight later steps of 6 s, and had 1,260 to 1,730 in three. It set the slowest machine aside three times, which we take to be the cause.

The existing tests then refuted three drafts.

- **Lag counted as a queue.** On slow lanes the starts fell to one at a time, and `ColdStartTest` and `OverloadTest` failed. The lag of four turns is now allowed for. With only the latest lag, `BusyShardTest` still had 32 and 65 late purchases in two seeds, and with the recent peak it has none.
- **A step in latency counted as a queue** for up to 5 s, which failed `SplitTest`, `HeldCallsTest` and `MemoryBudgetTest`. A delay that stays level within 3 ms for 250 ms, while the limit falls, is now the new minimum, and the fall is taken back. [An earlier bound of this kind](back-pressure.md#a-bound-on-the-limit-which-lost) had lost for taking jitter for a queue, which is why the minimum of each step counts.
- **One number for both signals.** A lane at its target lag never grows its limit, so each fall was for good, and `SlowHopsTest` failed. The bound for starts is now a number of its own. So this is one more feedback loop, though the aim was to add none.

## Noisy machines

The same model had idle lanes and no queue, but one machine at a time had spells of 2 s in which each hop took 5 to 18 ms longer. Of 4,400 starts at 550 a second, none was refused. They took 361 ms at the p99, and 784 at most.
That is one run of the landed rule, with no run beside it that lacks the rule. The rule has not run on real processes under overload.

## Size

The aim of less code is missed. With the fixes of bugs [3654](bugs/3654-held-back-repeat-is-refused.md), [3655](bugs/3655-refusal-comes-as-unknown.md) and [97](bugs/97-full-backlog-refuses-bystanders.md), the way from the gateway to a leader's queue has about 240 more lines. It has one more constant and three more timings, and lost one constant.

## What is left

- A machine that is overloaded by others' work alone, as a participant and a follower, cannot cure that. Only first keys are paced for it, and only by the queue in its lane.
- A step in latency with much jitter holds starts back for up to 5 s, until the old minimum is forgotten.
- A queue that never drains raises the minimum by up to 25 ms in each 2.5 s.
- The door's own constants and `StartGroups` are unchanged. Each has a measurement behind it, and we had none against it.
