# Fewer hops between an answer and its ack

**A worker guesses a take that has lately always succeeded, and a commit fetches its position while it prepares.** The
last answer is now followed by two round trips in a row, where there were four.

## The problem

Under load a commit's wait is the number of loop turns that it needs in a row, times the length of a turn.
[Batching](speed.md) makes turns longer, so it could only trade the wait for CPU. We counted the turns from the code, for a
purchase whose shards lie on other nodes and lanes:

| Step | Turns before | After |
| --- | --- | --- |
| From the gateway to the home, and back at the end | 4 | 4 |
| Looking for the buyer's escrow | 4 | 0 |
| Preparing, with one replicated write | 7 | 7 |
| Fetching the position, and its confirmation | 6 | 0: beside the prepares |
| Deciding, with the other replicated write | 3 | 3 |
| **In all** | **24** | **14** |

Before its calls, a purchase also made three requests for its stock: a look, a position and a check. Now it makes one.

## Hunches

The answer to a look was never trusted. It only becomes a claim, and claims are checked before a call and prepared before a
commit. So a worker may as well make the answer up, as a processor guesses a branch.

| Option | Verdict |
| --- | --- |
| Answer the look inside the prepare | The first plan. But the program runs between the two, and its puts depend on the answer. |
| Cache counts at the worker | With 10,000 buyers and a dozen lanes, most buyers are not in the cache, so the p99 would stay. |
| Always guess "enough" | A buyer without funds costs an attempt, a turn and a rewind, and briefly holds stock that others want. |
| **Guess after 32 successes in a row on channels of that name** | Chosen. One failure ends the guessing, so where a tenth of the takes fail, it hardly ever begins. |

Only a take or read of so many copies of one exact tuple is guessed, and only once for each pattern in a run. A hunch is
checked before the workflow parks, so nobody sleeps on one. A wrong one is not counted among the `rewinds`, since no conflict
caused it. The simulation guesses always, after one success, or after 32, by its seed.

## Checking without a position

If all claims are on one shard, and are true whichever of its holds commit, then they are true at the latest position, and
nobody needs to know which that is. Otherwise the shard says so and the check takes a position, as it did. That halves the
requests to the control group.

## Footprints

[Our model](positions.md) had shown that a position taken before the holds breaks the serial order at the first seed: a
reader can miss the hold, and yet come later. We had concluded that a position "cannot be fetched ahead". That was too
strong. It can, if it is thrown away whenever such a reader existed, and the shard's leader knows whether one did.

So a leader notes the latest position at which each channel was read, checked or committed to, and a grant names it. The
early position stands if it is above all of those. Otherwise the commit fetches another, which is the old protocol. It is
optimistic timestamp ordering, with the holds as the fall-back.

- **A new leader** knows nothing of earlier reads. It fetches one position, which is above them all, and names no footprint
  until it has that.
- **A backup** reads everything at a position that does not exist yet when it begins. No footprint is named while it lasts.
- **Channels share 1,024 slots,** so memory is fixed. A collision costs a second position.

| Alternative | Why not |
| --- | --- |
| Make a hold visible to readers as soon as its prepare arrives, and fetch the position then | One more message for each shard, and it saves half as much. |
| Put the position in the prepares, and ack without logging a decision | One replicated write in place of two. But a cancel or a timeout could then no longer decide an attempt in the home's log alone. Not built. |

**What we got wrong.** At first a check without a position left no footprint, on the argument that it shows no position. A
review found that a commit could then slip in below what the check had seen on another channel, so that a call left on a view
which no position had. Four [planted bugs](planted-bugs.md) now each omit one kind of entry in the timestamp cache.

## Measured

Commit `c0a2b5f`, in turn with [all three switched off](experiments/hops/without.patch), on a quiet 32-vCPU AMD EPYC
machine, with 12 cores for three nodes. Every run is here, in its order.

```sh
./fermata bench --peers --systems fermata --shards 12 --trials 1 --from fermata=3400 --warm-up 26 --duration 7
```

| Purchases a second | In ms | Without | With |
| --- | --- | --- | --- |
| 25 | p50 | 3.82, 4.39, 4.44, 3.47 | 3.21, 4.00, 4.06, 3.92 |
| 1,700 | p50 | 6.00, 8.04, 6.14, 5.82 | 5.07, 5.88, 5.82, 4.92 |
| | p99 | 17, 76, 49, 60 | 38, 51, 66, 43 |
| | CPU | 4.88, 5.05, 4.82, 4.79 | 4.48, 4.82, 4.64, 4.49 |
| 3,400 | p50 | 18.2, 36.4, 11.6, 14.8 | 11.8, 10.9, 9.7, 10.1 |
| | p99 | 368, 132, 29, 41 | 30, 38, 29, 31 |
| | CPU | 3.02, 3.10, 2.87, 2.95 | 2.89, 2.78, 2.78, 2.80 |

Near the limit the median fell by a third and CPU by 6%, and 3,400 a second was sustained in four runs of four, not two. At
25 a second the difference is within the noise: on loopback a hop is cheap, and the two fsyncs are most of the wait. The poor
p99 at 1,700 is on both sides, and belongs to the [JVM](jvm.md). The three changes were not measured apart.
