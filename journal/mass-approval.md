# A mass approval

**Problem.** 50,000 purchases of 20 branches are parked, all nodes restart, and 30 s later the million answers come in waves. The targets are 45 s for all, 3 s from a last answer to its ack, and no timeout in the backlog.

`bench mass-approval` is that run. Its stubs keep 8,192 released answers in flight, and a wait counts from when an answer is first sent. **So backpressure moves some of the wait out of that figure, and into the senders.**
`approvalsSeconds`, from the first approval to the last ack, has all of it. Answers that fall due have a line of their own in the stubs, or other purchases would wait there behind a million.

## Where the backlog formed

1. **Each answer read its workflow up to three times**: on arrival for its flow, in its turn, and for its worker. Reminders of the workflows that were merely queued read them again. Reading took 45% of the lanes.
2. **Each answer caused a replay and an append**, though the program could only wait for the next.
3. **Approvals were recorded several times faster than they could commit.** The queue stood between receipt and ack, where no sender feels it.
4. **Round-robin starved the popular items.** One flow with a tenth of the crowd got one turn in hundreds.
5. **Timeouts overtook answers** that had come in time, and were still in the queue.

## The changes

| Change | Where |
| --- | --- |
| Posted answers to workflows that no worker has are one flow, and read nothing until their turn | `Flows.SLEEPERS`; `FlowCache` is gone |
| While a lane is behind on answers, a workflow that expects more sleeps on | `Gathering` |
| A deadline counts only once the answers from before it are proposed | `TimerQueue.answeredUntil` |
| A page stores the terms of a fan-out's calls once | `PageCoder` |
| The sleepers' share falls to a sixteenth while resumes pile up | `Flows.shares` |
| A resume that has waited 0.5 s gets every other turn | `FairQueue.startOverdue` |

Each row below is one run, and adds to the one above it. The first three changes were measured only together. In virtual time, `MassAnswersTest` makes 14,928 appends for 4,000 workflows without gathering, and under 6,000 with it.

| One node, two lanes, a crowded machine | CPU s | All, s | Approvals, s | Slowest ack, s | Timed out |
| --- | --- | --- | --- | --- | --- |
| 15,000 purchases by supplier, G1 with 2 GB | 175 | 117 | 9.5 | 9.5 | 1 |
| The first three | 98 | 64 | 7.2 | 7.0 | 0 |
| Terms once a page, which is within the noise | 94 | 62 | 8.5 | 8.4 | 0 |
| The same at a sixth of the full size and of the stubs' window, with ZGC | 57 | 24 | 4.4 | 4.2 | 0 |
| Backpressure, and a slow start for waking those that gather | 48 | 20 | 3.7 | 2.5 | 0 |
| The same, by service | 32 | 14 | 4.0 | 3.3 | 0 |
| Overdue resumes | 26 | 11 | 3.4 | 2.0 | 0 |

The last change saves no work, so its row's lower CPU shows how far runs differ.

| Full size, 18 + 6 quiet cores | CPU s | All, s | Approvals, s | Ack p50 / p99 / slowest, s | Others refused; timed out |
| --- | --- | --- | --- | --- | --- |
| Before, by service | 354 | 22.2 | 8.6 | 3.2 / 7.7 / 8.3 | 5,045; 10 |
| All but the last change, by service | 287 | 17.8 | 6.0 | 1.6 / 4.5 / 5.3 | 304; 0 |
| The same, by supplier | 698 | 40.4 | 6.5 | 1.5 / 4.8 / 6.2 | 1,153; 0 |
| With overdue resumes, by service | 316 | 19.2 | 7.5 | 2.3 / 5.7 / 6.8 | 1,568; 0 |
| And early answers sent with a load | 296 | 17.9 | 6.6 | 1.9 / 5.5 / 6.2 | 508; 0 |

Each is one run, on a host of its own. So overdue resumes, which helped at a sixth of the size, show no gain at full size.

## What it costs, and what is left

- In a rush, a workflow that needs only some of its answers is woken late: a busy home wakes 160 such a second. The home cannot know what a program will do with an answer.
- A home's timers are late by as long as its oldest answer has waited.
- A long-parked bystander's posted answer now waits in one line with a crowd's. Its resume is still queued by its item.
- 50,000 commits take 6 s, so with 8,192 approvals in flight the mean wait cannot be under 1 s. Other purchases of the popular items wait with the crowd.
- In the small runs the collector took a third of the CPU, probably for copying cached workflows. Keeping them as bytes is the next thing to try.

## The second attempt

**It failed: the slowest ack still takes over 6 s.** The scenario now also reports the approvals' receipts, and the poor buyer apart from the others.

At full size the median approval had its receipt after 0.25 s, and its ack after 2.6. So the backpressure on senders was not working, and the guess was that a sixteenth of the share still lets answers in faster than workflows resume.
`experiments/admission/answers-by-credit.patch` makes it strict: while resumes pile up, each sleeper's answer needs two resumes to have started.

| By service, 18 + 6 quiet cores | CPU s | All, s | Approvals, s | Their receipts, p50 / slowest | Acks, p50 / slowest | The poor buyer's p50 | Others refused |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before, on another host | 276 | 17.0 | 6.7 | 0.25 / 4.7 | 2.6 / 6.4 | 4.0 | 457 |
| With the patch | 306 | 18.7 | 7.7 | 0.38 / 4.6 | 2.5 / 6.6 | 2.9 | 1,976 |
| Again | 337 | 21.4 | 7.4 | 0.43 / 6.2 | 2.2 / 6.8 | 2.8 | 1,140 |

It gains nothing, and was left out. The buyer who runs dry is not the cause either: the others' slowest ack took 6.0 s.

**The bottleneck is the rate of commits.** Over the rush the nodes use 16 of their 18 cores, and 50,000 loads, replays and commits take 6.7 s. The slowest ack waits for nearly all of that time.
With perfect backpressure and order, 8,192 in flight would wait 1.1 s each. One node with two lanes does behave so: of 20,000 approvals, the median had its receipt after 2.7 s and its ack after 2.9.

On three nodes, about 2 s pass between the two, whatever bounds the queue of resumes. We have not measured where. The suspect is the queue of prepares at the popular items' shards:
a home's lane that waits for those is on time, so its limit grows, and its permits lapse after 250 ms. The next thing to try is to let slow resumes keep the limit from growing, as slow reads do.
