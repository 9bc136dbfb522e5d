# Overload: accepted work first

The mechanisms here have been replaced by [one scheduler](scheduler.md), which keeps the limit on work in progress.

**Problem.** In a flood, work was refused and throughput held, but accepted purchases took seconds from approval to ack.
And one benchmark had [collapsed and not recovered](speed.md#lanes-and-collectors).

Each figure is one run of three nodes on 12 quiet cores. The code was getting cheaper in the same hour, so compare
throughput only where the text says that the commit was the same.

## What was wrong

A lane refused while it was 40 ms late, and otherwise took everything. In a flood its lateness jumped between 0 and 500 ms,
and every lull let in a burst. A commit waits for some twenty turns, so even 40 ms a turn is most of a second.

**Part of the figure was the client's.** A purchase's approval is due a second after its *first* try, so one that was
refused for three seconds shows two of wait, whatever the cluster does. The scenario now also reports the wait from when
the approval was really sent, which is what the tables here give.

## Three ways to refuse

6,000 purchases a second were offered, by clients that retry three times.

| | Answer-to-ack p50, second by second | p99 | Commits a second |
| --- | --- | --- | --- |
| Shut while late | 1.7 to 2.5 s | 3.0 to 4.8 s | 1,100 to 3,200 |
| A ration of starts a second, lowered while late | 26 to 930 ms | 40 ms to 1.9 s | 360 to 4,300, in waves of 7 to 9 s |
| **A limit on the work in hand**, lowered while 2 ms late | 71 to 109 ms | 151 to 244 ms | 2,200 to 3,200 |
| The same, at 5 ms | 85 to 137 ms | 147 to 292 ms | 2,500 to 3,300 |
| The same, at 12 ms | 115 to 514 ms | 235 ms to 1.3 s | 1,700 to 5,500 |

The rate (`experiments/scale/rate-ration.patch`) swings because half of a purchase's cost comes a second after it was let in.
By the time the lane is late, a second of too many is already inside, and the rate falls far too low while they drain. A limit on
unapplied commands and open commits (`Ration`) needs no such foresight: when the commits come, they take the starts' places.
It applies only from a first refusal until there has been none for a second, so ordinary trade never meets it.

## The collapse

Its trigger was probably the machine: on it, memory that is touched for the first time can stall a collector for seconds. We
made such a stall on purpose, with the collapsed run's two lanes and G1, at 3,200 purchases a second: each node was stopped for
5 s, 2 s after the one before. The two rows are one commit.

| | From the last node's return to a p99 under 250 ms | Keyed calls repeated | Afterwards |
| --- | --- | --- | --- |
| Neither of the two changes below | 11 s | 2,633 | All taken |
| The ration at 4 ms, and repeats dropped | 4 s | 1,216 | **About 15% refused**, to the end of the run |

So we could not make it stay down, only come back slowly. Two things fed it: the bursts above, and the router, which asks
again after a second. A leader that was a second late got each request twice and logged both. It now drops a repeat of a
request that it still has open (`HostedServer`). We did not measure the two apart.

**A wrong guess:** that a stricter ration is a safer one. At 4 ms it held the lanes below a load that they had carried
before the stall, and as it kept refusing, it never ended. It is now 8 ms.

## A bigger flood

At 10,800 a second, which retries make several times as many requests, 3,500 a second committed. But the wait's p50 was 0.4 s and its
p99 2.7 s. In the worst seconds acks all but stopped while receipts took 0.1 s and some lanes were idle, and half of the
wait came after the commit had its position. That points to the driver's two threads, or to the connections that polls share with the
refused starts. We did not settle it.

We guessed that refusing had become the work, and let a gateway refuse for 20 ms, unparsed, whatever was for a home that had just
refused (`experiments/scale/hush.patch`). Switched on and off every 10 s, **it made no difference that we could see**, so it is out.

## Late reads

One run with two reads for each purchase [collapsed](earlier-performance-runs.md#other-shapes-of-traffic), with reads that took 8 s at the median. A read undoes the deltas above its
position. Past 250 ms those are in the store, and each read parsed them again, and hashed each delta's tuple. So a late read cost more, and made the next one later. A shard now keeps
up to 4 MB of them parsed, and adds deltas up before it hashes. With 1,000 reads a second of a hot item, other purchases' p99 was 75 to 193 ms in three runs before, and 32 and 16 after.

**We could not bring the collapse back**, on the old code either: not in four plain runs, nor by freezing a node for 2 s at 1,500 a second. The cause is therefore a guess. Reads are still never refused.

## Still open

- One flood of an earlier build all but stopped for its whole length, on a busy machine. We do not know whether the driver or the nodes began it. The driver's
  [heap](jvm.md#fresh-memory) is a suspect. Two later floods, of 8,200 and 8,700 a second, committed 4,800 and 4,400.
- Five replicas once [fell behind](independent-check.md) after a disk was emptied, and caught up only when the load ended. The cause is unknown.
- On lanes that need 1.5 ms for each task, a backlog of 3,000 hot transfers [does not drain](hot-tuples.md#a-backlog-that-fed-itself).
- The first seconds of a flood are slow, with waits of 1 to 2.5 s. A lane first uses up the
  [leeway](lost-coordinator.md#a-cold-node-is-not-an-overloaded-one) that keeps a cold node from refusing.
- A rationed cluster takes less than the most that it could. A load in between, once it has met a refusal, goes on meeting some.

## The last run of this design

It is of `9f16197`, with `--rate 2000` and the nodes on 12 cores of a busy machine.

| Scenario | Target | Measured |
| --- | --- | --- |
| `overload`: a flood of 8,700 a second, a silent supplier, a slow disk | New work is refused early | 60,292 in the flood's second half; none in the others |
| | Throughput above 80% | 153, 100, 99% |
| | Memory is bounded: it grows at most 1.25 times | 1.00, 1.00, 1.00 times |
| | Latency is normal within 10 s | 5, 1, 2 s |

- **Accepted purchases in the flood** took 198 ms from approval to ack, with a p99 of 0.91 s. Throughput is over 100% because it is compared with the best rate at a p99 of 50 ms.
  One flood of an earlier build all but stopped, and [was never explained](overload.md#still-open).
- **The slow disk** adds 300 ms to each sync of the control group's leader. It needs `strace`, and the right to trace a process.
