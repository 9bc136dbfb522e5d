# One pacer for each type

**Problem.** A type's gate had three controllers for services, and each failed in its own way. The wait behind a rate counted only the calls that were queued (bugs 3652, 3653). `SenderQueue` took uneven answers and its own throttling for a queue (3650, 3651), and came too late for a flood on few connections (2050). Pulled calls and slow responses held nothing back.

All figures here are from virtual time unless they say otherwise.

## The design

`StartGate` has one `Pacer`, and asks each `Signal` for a rate and a reason. It uses the lowest. No signal sees another.

| Signal | What it knows | Its rate |
| --- | --- | --- |
| `HomeQueue` | The calls that wait at the home, and a debt: each start is charged at once with the calls that its type has lately made, and the debt is paid off at the service's pace | The capacity times (allowed wait / foreseen wait − 1), where half of the timeout is allowed. So it settles at a quarter. |
| `AnswerDelay` | The age of the answers of one operation, and up to which start they have come | The same formula, between 0.5 and 1.5 times the capacity |
| `LateCut` | How late a standby's cut is | None or unlimited |

`Feed` is unchanged. It paces only those starts of a type that need one shard, so it is a gate of its own in front of the type's.

A rate or a limit tells the capacity before there is any queue: the rate itself, or the limit over the usual time of a request. So a flood that follows calm trade is paced from its first second.

## Options for the queue at the home

| Option | Result |
| --- | --- |
| The queue, plus the starts of the last lead time, minus that time (a Smith predictor), once the queue had been long | It passed the tests of the bugs. But it knew nothing before a queue had formed, and `TroublesTest` had timeouts in four of its floods. |
| A debt, with calls per start measured as calls over starts | A new leader saw 36 calls of older workflows and no start, charged each start 36 calls, and refused starts for over 10 s. |
| The same, with no bound on the debt | The 400 starts of a first flood made 88 s of debt, though their calls had timed out long before. 605 of the next 652 timed out, since the type was forgotten meanwhile. |
| **A debt of one timeout at most. A start counts for one step's calls at most, plus the mean of the after-commit calls.** | Chosen. A workflow that calls in many steps is undercharged, and the real queue then corrects the rate. |

The debt would have capped a type at the rate of a supplier whose calls it cancels as soon as others have answered. We found that by reading. So the declared capacity is not used while a quarter of the waiting calls are cancelled.

## Options for a queue at the service

Nothing tells a slower service from a queue until less has been put in. We looked for a design with no such trial, and found none.

| Option | Result |
| --- | --- |
| Only keep the age under half of the timeout | Not built. It needs no trial for most services, but gives up the 150 ms that `QueuedCallsTest` demands of a posted flood. |
| A service that answers below 75% of its best rate has no queue, so the age is its own time | Built first, and short. But a home's share of a common queue falls whenever another home's rises. Each such verdict released a rush, and 300 purchases committed where 1,857 were due. The code is in `experiments/one-pacer/`. |
| Ages that stand still while they are late are the service's own time | It passed all tests. The trace showed the own time creeping from 133 to 770 ms in 10 s of flood, so a longer flood would have timed out. |
| **The same, but only for calls that were made while the starts were halved, and the verdict wears off** | Chosen. In a flood of 60 s the own time stayed between 135 and 236 ms. |

A queue must begin with a run of eight late answers whose calls are newer than all before, and whose ages rise. A batch with uneven answers fails the first test, and a step in the service's time is preceded by a pause, which resets the own time.

**Wrong guesses, found by seeds of `PostedFlood`.**

- That the pace may end two seconds after the last late answer. It had drained the queue and was still rising, and four seconds of waiting starts came in at once (seed 59 of the story). Asking whether the starts were still rising failed at ten starts a second (seed 90). Now the pace lasts while starts stand in line.
- That the capacity may follow the rate of answers whenever the starts are not halved. After a flood it then fell to the calm rate, and chance bunches waited for 80 ms. That one was found by `QueuedCallsTest`.
- That four rounds are enough to measure a rate. After a rush, a common queue serves one home at a time, and each took the whole service for its share. The rate is now measured over at least one call's age.

## What it cost

**The aim of less code was missed.** The counts are over the gates, their signals and what those measure.

| | Before | After |
| --- | --- | --- |
| Lines | 826 | 1,099 |
| Lines without comments, blanks and imports | 539 | 734 |
| Named constants and timings | 24 | 17 |
| Lines of `ServiceCalls`; of `Delivery` | 632; 636 | 606; 605 |

The detector has 7 named constants in place of 16, but is no shorter, and it has some unnamed factors of 2 and 4. The debt and the usual time of a request are new, and the old code had nothing in their place. `ServiceCalls` and `Delivery` shrank by moving code to other classes.

A response that comes inline now costs its home two map look-ups, as a posted answer did already. A type keeps 16 KiB of history at each home in place of 4.

## What is left

- A new leader knows nothing of a type, and when a dead shard returns, all that have waited for it call at once. Some of those calls time out behind a limit. `TroublesTest` excuses them, and says so.
- A service that starts workflows of its callers' type still waits for its own callers (bug 3657).
- A queue at only one of a service's several senders is not found while the others answer in time.
- A start whose first step was not tried passes no `Feed`, and neither does a transaction.

## On real processes

One run each, with three nodes on two or three cores of a crowded machine.

| The review's script for | Result |
| --- | --- |
| 3659, with a bank of 32 workers | 0 of 710 accepted workflows timed out. |
| 3653 | 0 of 712 timed out. |
| 3652, captures | All 353 payments were captured. |
| 3651 | All 2,701 starts got in at once. |
| 3650, batches | All 1,200 starts were accepted. |

A first attempt ran four such clusters on the same three cores. There 3659 gave no verdict twice, since workflows timed out before the outage, and 3651 failed with four starts that waited for over 2 s. Those nodes needed 50 s to start, and refused starts before any spell. The result for 3653 is from that attempt.
The other cases of 3650, 3652 and 3659 have no verdict. Of the simulation, 130 seeds of `PostedFlood` passed before the last change to the detector, and 40 after it.
