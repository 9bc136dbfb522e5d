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

## The third attempt: a queue at the sender

**Problem.** Over 1,000 connections of HTTP/1.1 the million answers took 39 to 47 s and 400 to 480 CPU-seconds, against a target of 25 s. The others had a p99 of 760 to 1,100 ms, against 250.

A profile at half the size showed two causes.

1. **Nothing gathered.** A lane gathered only while its oldest answer had waited 50 ms. A sender with a bounded pool keeps the queue to itself, so that seldom happened, and each purchase was loaded, replayed and appended for every wave.
2. **The lanes were idle for 40% of the time.** The sleepers' answers had room for 32 on a lane, and a receipt took 23 ms at the median.

An [earlier try](first-seconds.md#a-crowds-answers) at the first cause had gained nothing. The likely reason is its line, which woke 160 gatherers a second on each of eight homes. The quotes of about 1,400 purchases came in a second, so nearly all were woken anyway.

| Change | Where |
| --- | --- |
| A lane also knows a crowd by how many of the sleepers' answers are under way: over half its least limit, within the last 250 ms | `LaneScheduler.hasACrowdOfAnswers` |
| Sleepers gather in one of 16 lines, by their type and number of calls. Each line wakes ten a second for the first 30 s of a rush, and 160 after that | `Gathering` |
| The sleepers' answers may fill twice the limit, while none of their resumes waits | `Tenant.sharesOfSleepers` |

The three were measured only together. Each row is one run of `bench mass-approval --variant over-http1 --rate 500 --loops 3`, with the nodes on 12 cores and the driver on 4, of a machine whose other cores and disk were busy. Every result was checked, and no purchase was refused or aborted needlessly.

| | All, s | The approvals, s | CPU, s | The slowest ack, s | The others' p99, ms |
| --- | --- | --- | --- | --- | --- |
| Before, at **half** the size and half the connections, under a profiler | 32.5 | 4.5 | 284 | 0.8 | 251 |
| **With the changes**, at full size, under a profiler | 29.3 | 10.8 | 278 | 1.9 | 349 |
| The same, and [the crowd's resumes have half the limit](experiments/crowds/fewer-resumes.patch); a profiler for 8 s | 30.8 | 11.4 | 292 | 1.8 | 327 |
| With the changes, and [no back-pressure on the approvals](experiments/crowds/receipts-at-once.patch) | 27.7 | 9.5 | 259 | 3.3 | 416 |
| **As it landed**, with the round's other changes up to then, such as a lower target for a lane's lag | 32.6 | 10.7 | 322 | 1.9 | 454 |
| The same, and the crowd's resumes have a quarter of the limit | 29.3 | 12.2 | 284 | 2.4 | 274 |

Only the second row's code stayed. **Both targets are still missed.** The old code did not run at full size beside these, so the 39 to 47 s are from other machines. The variants `by-service` and `by-supplier` were not run again.

### Wrong guesses

- **That more room for answers is free.** With room for 128, they used all of their tenant's part, and its resumes starved. `MassAnswersTest` caught that. The room now falls back as soon as one resume waits.
- **That the others wait in the sender's pool, behind approvals that we hold back.** Without back-pressure the approvals' receipts took as long as before, 123 ms at the median, and the others waited longer.
- **That they wait behind the crowd's resumes in progress.** Halving those changed nothing that one run can show. But a quarter gave the best p99 of all, for approvals that took 1.5 s longer.
  That run came too late to be repeated or simulated, and its quotes were 5 s faster, which the change cannot explain. **It is the next thing to try.**

### What stands in the way

The floor is about 44 core-seconds, or 4 s. The run takes 280, of which the other buyers' 15,000 purchases are about 50.

- **The 950,000 quotes and credit checks take 18 s**, at 9.3 of the nodes' 12 cores and 2.5 to 3 of the driver's 4. So the driver is close to its limit too. An answer costs about 150 µs, spread over HTTP, the hop to its home, the check, the log and the receipt.
  The largest single item is the one `send` of each receipt, at 5% of the whole run. A service that posts many answers in one request pays for few of these.
- **The 50,000 approvals take 10 s**, at 10.5 cores, or about 2 ms each. The replay is 13% of that, applying entries 13%, and loading the workflow 3%. A third is outside the lanes: the collector 8%, RocksDB 9%, the compiler 7%, the log 5% and huge pages 3%.
- **The others miss their target only during the approvals.** A second's p99 is 40 to 200 ms while the quotes come, and 250 to 550 then. Their own receipts have a p99 of 190 to 230 ms, and every core is busy.
- In the half-sized run, 14% of the CPU went to the first touch of memory, as the heaps grew after the restart.

**What it costs.** A workflow that began over 5 s ago, has the shape of a crowd's, and needs only some of its answers, can now sleep until the rush is over, or for 30 s and then its place in line. Before, its line moved at 160 a second from the start. Its answers are recorded on time and in order, so its result is the same.
