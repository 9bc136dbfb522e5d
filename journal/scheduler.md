# One scheduler and one limit

**Problem.** Five mechanisms refused or delayed work, and none covered reads. So a stall could become a lasting collapse, and a crowd's
receipts were held back on idle lanes. [Crowds](crowds.md) and [overload](overload.md) describe them.

This page was written by a reviewer. The measurements that chose the scheduler's shares were not kept.

## The design

Each lane has one `LaneScheduler`. It serves six classes in order, and the flows of a class in turn; a flow is usually a channel. Each class stops at
its own multiple of one `ConcurrencyLimit`, which follows the event loop's lag. Starts and reads are refused by their time in the queue.

Two choices survive in its history. Reads wait their full 2 s before they are refused, since a quick refusal only multiplied the requests of clients that
retry. And the limit is on work in progress, since [a limit on rate swings](overload.md#three-ways-to-refuse).

## Did it replace the others?

Yes. `Admission`, `Ration`, `Crowds` and `Heat` are gone, and child starts and reads go through it. Beside it are fixed bounds on memory, which
do not adapt: the log's backlog, bodies that wait for a shard, rows that reads have gathered, open requests and operators' questions. Two things still pace
work outside it: the worker's queue for programs that have used up a slice, and the slices in which a shard wakes watchers and contenders.

## Where it misses

[docs/scenarios.md](../docs/scenarios.md#stalls-crowds-and-size) has the figures.

**A cold start with four reads for each purchase still collapses.** That is 2,500 purchases and 10,000 reads a second among 20 keys, on 12 cores, and each refused read is sent again after a second.
We had guessed that the driver was the bottleneck. It is not the cause: with 8 cores for 4 it resends more, and the collapse is deeper. The nodes' metrics showed three loops, of which two are fixed.

1. *Held calls fed their own queue.* One node had 60,000 calls waiting and 1,600 in flight. Once more were held than a service's limit, every new call was held too, and a busy log
   claims only 32 at a time. New calls now pass while the service has room (`HeldCallsTest`).
2. *Reads were refused after most of their cost.* A lane that leads no shard is always on time, so its limit rose to thousands, and its reads waited a second at the shards to be refused there. With no purchase
   starting, the shards refused 103,000 scans a second, and 2,700 reads were answered. Slow reads no longer raise the limit. In the same state 69,000 a second were then answered.
3. ***Refusing is itself the load. This is not fixed.*** While the code is cold, over 100,000 reads pile up. Each is parsed before the scheduler sees it, and waits 2 s in the heap. At 50,000 refusals
   a second the collectors took five of the twelve cores, and fewer purchases ended than began. Starts are hardly refused meanwhile, since a purchase that waits for a service is in no queue of the scheduler.

| One run each | Driver on 8 cores, alone | Driver on 4 cores, beside other clusters |
| --- | --- | --- |
| Before | No recovery in 55 s; 50,000 purchases open | No recovery; acks 144 s late |
| With the first fix | No recovery; 25,000 open at most, then about 14,000 | Purchases caught up after about 55 s of load, and reads as the load ended |
| With both, on a host that was short of processor time | **No recovery** while the load lasted; 72,000 open | Both caught up after about 60 s of load, **where the target is 30**. They fell behind again later, with the driver collecting on 2.4 of its cores |

The hosts of the last two rows differed, so they do not show whether the second fix helps or harms purchases. No run got as far as its check of the results.
We would next refuse a read before it is parsed or kept while the queue of reads stands, with a `Retry-After` that grows, and give the heap more room under load.

**The first two crowds.** Other purchases' p99 was 146 to 319 ms in the variants that run first, and 46 to 144 ms in the next four. The first run
was the worse throughout, and its neighbour was parking a million workflows. We suspect code that has not been compiled, as [before](crowds.md#three-humps),
but did not change the order to test that. Receipts now take 0.1 to 0.4 s at the 99th percentile (once 1.07 s), where they were held for 1.2 s.

A later run of one cluster, just before `b6522512`, settled five variants within 0.88 s, but other purchases' p99 was **327 to 551 ms** in all five. So cold code is not the whole cause.
Its host was short of processor time, and we do not know whether that or a change since `4b396e2` made it worse. Two attempts each had one run of the first variant, beside an overloaded cluster, and showed no gain:
twice the share for a flow of resumes (1.12 s, 562 ms), and two compiler threads for four (1.16 s, 617 ms). Neither was kept.

**Tasks of very different cost.** Large requests now [count by their cost](costly-requests.md#floods-of-large-requests). A flood of them leaves gaps of 1.1 to 1.2 s, where it left 10 to 13.
