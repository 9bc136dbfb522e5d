# The interpreter, and the cost of a long history

A workflow that has made 400,000 matches must resume on another node about as fast as one that has made 40,000.

**It checkpoints itself every 1,000 events, and a load replays only what came after.** All figures here are from
`experiments/workflow/Cost.java`: one thread's CPU time in the interpreter alone, without storage or network, as the best of
several runs on a machine with twice as much load as cores. The same run repeated differed by up to a factor of two.

## With and without checkpoints

Tidewell's purchase, with 18 suppliers waiting and a negotiation.

| Rounds | Events | Replay from zero | From the checkpoint | Checkpoint |
| --- | --- | --- | --- | --- |
| 40,000 | 42,463 | 63 ms | 0.92 ms (463 events) | 8.1 KB |
| 400,000 | 424,348 | 596 ms | 0.65 ms (348 events) | 8.3 KB |

## How often

| 400,000 rounds, a checkpoint every | CPU to run | Appends | Bytes appended | Resume |
| --- | --- | --- | --- | --- |
| 100 events | 1,002 ms | 4,244 | 39.0 MB | 0.19 ms (48 events) |
| **1,000** | 717 ms | 425 | 7.3 MB | 0.65 ms (348 events) |
| 10,000 | 599 ms | 43 | 4.2 MB | 5.70 ms (4,348 events) |

At 1,000, checkpoints are about half of the bytes and a sixth of the CPU. More often buys a fraction of a millisecond for
five times the bytes. Less often would be cheaper, but 1,000 is the most that a load may replay.

Counting events alone was a wrong guess, seen on review before it hurt: a thousand events can be a thousand reads of a large
channel, or have a tenth of a second of computing before each. So a kilobyte of event, or 20,000 steps of computing, counts
as one more event. The same measure ends a slice, which keeps one workflow from holding its thread.

## On real processes

`bench long-history` kills the worker of a third of 200 workflows, each of 40,000 matches, and times how long it takes until all
of them run again. Three nodes had 12 cores, on a machine with a load average of 40 to 55 from other work.

Its first runs, with no cores of their own, took 3.6 to 6.7 s against a target of 2 s. **It was not the replay**:
with cores set aside, and only general work on CPU, the same scenario took 1.42 and 1.58 s. Calling the election as soon as the killed node's links
break ([lost-coordinator.md](lost-coordinator.md)) then made it about 1 s. Ten times the history took 0.69 s.

| A checkpoint every | Running again after, two runs | Most events replayed | The whole command took |
| --- | --- | --- | --- |
| 100 events | 0.48, 0.46 s | 64, 0 | 21, 20 s |
| **1,000** | 1.03, 0.96 s | 869, 781 | 15, 17 s |
| 10,000 | 1.49, 1.63 s | 9,418, 8,225 | 13, 15 s |

The interval matters far more here than in the interpreter alone, where a whole replay is under a millisecond. Our reading,
which we have not traced: the interval is also the length of a slice, the surviving lanes are busy with slices of their own, and
each step of the takeover waits for one. Every 100 events would halve the time to resume, and make all long workflows slower by
a quarter or more. We kept 1,000.

## Where it does not stay flat

A checkpoint is the whole state, so it is as large as what the workflow holds. One that takes 40,000 *different* tuples from
the space holds 40,000 claims and deltas: its last checkpoint is 2.4 MB and takes 23 ms to restore (74 ms from zero), and its
checkpoints add up to 50 MB. That grows with the square of the history, until the limit of 8 MiB on tuples and claims stops
it. Checkpoints of only what changed would mend the writing, though not the restoring. We have not built them.

Tidewell's negotiation had to be written with this in mind. Bidders that put all their bids at once would leave them in every
checkpoint, so they bid only when they are given the floor.

## What makes replay simple

Every wait suspends, even one that could be answered at once, and the scheduler ends one wait for each event. So there is one
path for a first run, a replay and a resume, and a checkpoint can be taken between any two events. Private matches and joins
always go first, and the space or an answer gets a move only when there is none. A replay thus needs to be told only which
outside move came next, and a look that found nothing and left its branch blocked needs no event.

A whole private match, with its put, its JSON and its share of checkpoints, costs 1.7 µs. A whole purchase costs 32 to 38 µs
with 3 suppliers and 95 to 117 µs with 18, of which about two fifths is reading and writing JSON. While it is parked in a
worker's memory, it holds 7.7 KB or 20 KB of heap.
