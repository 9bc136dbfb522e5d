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

[docs/scenarios.md](../docs/scenarios.md#stalls-crowds-and-size) has the figures. No change has been tried against any of these three.

**A cold start with four reads for each purchase.** At 2,500 purchases a second among 20 keys, acks were 144 s late, and the driver stopped offering load.
An earlier run was cut off after 110 s without a result. Without reads, 3,500 a second recovered from all three stalls.
We never found the sustainable rate of that traffic on that machine, so 2,500 may be over 70% of it.

Two runs at 1,200 a second, on 6 cores of a machine that was overloaded many times over, gave hints. The first was 19 s late after its cold start, caught up,
and then passed both freezes without a refusal. In the second we watched the nodes. Their lanes were mostly under 20 ms late, and refused reads long before
starts. But one node had 17,000 calls in flight and 35,000 waiting, and of 68,000 starts that were confirmed only 15,000 had been seen to end.
The stubs share their cores with a driver that sends every refused read again. **The scheduler does not see calls that wait for a service**, so it
goes on accepting purchases that cannot finish. That is right for an outage, and may be wrong here. The next step is a run with more cores and `--loops` for the driver.

**The first two crowds.** Other purchases' p99 was 146 to 319 ms in the variants that run first, and 46 to 144 ms in the next four. The first run
was the worse throughout, and its neighbour was parking a million workflows. We suspect code that has not been compiled, as [before](crowds.md#three-humps),
but did not change the order to test that. Receipts now take 0.1 to 0.4 s at the 99th percentile (once 1.07 s), where they were held for 1.2 s.

**Tasks of very different cost.** It counts tasks, so a flood of requests near 1 MiB [still starves small ones](costly-requests.md#what-still-slows-others).
