# A hot counter commits in chains

**The waiters for a counter that have one home share a turn, and commit as a chain.** 5,000 increments took 6.3 to 6.5 s with the first version, where they had taken 24.
Later steps took 4.9 s in one run on fewer, busy cores. The final code, with the two fixes below, has not been timed. **The target of 2 s is missed.**

## The problem

Changes to one number do not commute. [Turns](hot-tuples.md) made the work linear, but each turn had three replicated writes in a row: the hold, the decision and the settle.
So 5,000 increments took 24 s, or 4.8 ms each. The target of 2 s leaves 0.4 ms for each, which is less than one sync.

## Options

| Option | Verdict |
| --- | --- |
| An `add` that commutes | A program that does not use the value can already put and take copies. An order number or a budget needs the value. |
| The counter's shard rewinds the waiters, and homes decide side by side | Workflows would have to move to that lane. And a home could commit only once it knew that its predecessor's home had, which is a replicated write for each link again. |
| Pass the turn on when a prepare arrives | The same wait between homes, and a round trip for each link. |
| **Share a turn among the waiters of one home and worker** | Chosen. One log decides the whole chain, so "only if my predecessor has committed" is a test at apply. It needs a crowd that is several times larger than the number of shards. |

## How it works

1. A contender whose claim is false, and who would wait in line, is told so at once. It rewinds as far as the counter, and asks again.
2. The oldest waiter gets its turn together with up to 127 others of its `Team`.
3. Their worker lets one of them at a time take from the counter (`Chain`), and offers it what the last has staged. That is a guess, and becomes a claim like any other.
4. The home names each attempt's predecessor. The shard judges a follower as if its predecessors had committed, provided that no other holds the channel.
5. The home proposes the commits in order, with rising positions. Each decision says "if that one has committed", since a cancel may come first in the log.

**Safety rests on steps 4 and 5 alone.** Others are judged against every subset of the holds, which includes every prefix of a chain. Decisions reach a shard in their order.
A hold with a follower is never applied in slices, and a new leader aborts every follower that it inherits. A contender that is slow, or has met four conflicts, gets a turn of its own as before.

## Each step

`./fermata bench hot-counter --shards 9`, on nodes that have run only their warm-up.

| | Quiet, 12 cores, three runs | 8 cores of a busy machine, one run |
| --- | --- | --- |
| A turn for each | 24 s, from an earlier round | |
| Chains, with the rewinds inside the turn | 6.4, 6.3, 6.5 s | 8.7 s, under a profiler |
| Rewinding while waiting, and no slow start | | 4.9 s |
| A chain's decisions leave together, and at once | | Not measured |

## Wrong guesses

- **That prepares arrive in order.** The network port does not promise it, nor does the lane's scheduler. In virtual time 1,000 commits took 3.0 s, since a follower that came first broke its chain.
  With `ChainOrder`, in which it waits, they took about 0.15 s.
- **That teams need a slow start.** It began at 2, and wasted 1.8 s while the crowd's arrival made each round slow. Once members rewind first, they have shown that they fit before they join.
- **That time in a team shows a slow contender.** One team lapsed, its 128 members each asked for a long turn of their own, and that cost 1.1 s.
- **That the oldest may always pass.** An older contender that came back from its rewind broke the team in progress. It now waits for that one team.
- **That a tuple without a position is always treated as new.** A retry that has yet to repeat what it said dates the data that it reads, to doubt the replies that came before.
  An undated offer slipped past that rule. Such a run now gets no offer (`Find.needs_dates`). This was found by reading, and no run showed it.
- **That anyone may leave the line to rewind.** With a crowd added to its load, the simulation's seed 1004 never finished. The home had memory for one attempt, and put off the oldest contender's.
  Each time that one asked anew and left to rewind, a younger one got the turn, took the memory, and failed on the returning elder. Now only a contender with an older one ahead of it may leave.
- **That the crowd can skip its first, doomed attempt**, once a worker has seen its claim turn false. The review then began before the last answer was in the log, and had to load again.
  658 of 1,000 fell back to single turns. Logging the answer first would cost one of the commands that it saves. It was dropped.

The finished code ran alternately with 804cb734 on 12 cores of a quiet machine, with `bench hot-counter --shards 9`. It took 5.8, 4.5 and 6.1 s, against 23.1, 23.9 and 23.5 s. Every result was checked.

## What stands in the way of 2 s

In the run of 4.9 s, the first 2.4 s were the crowd's arrival: 5,000 posts, failed attempts and reviews, in code that is mostly not compiled yet. Only 600 had committed by then.
After that a team took 35 to 45 ms, or 0.3 ms for each commit, on one lane at a time. A third of that is running to the attempts, and the rest is preparing, deciding and settling them.
The next team could begin as soon as the last one's decisions are logged, or share its worker's lane with no wait at all if it has the same home. Neither is built, and [larger teams showed](path-to-the-ack.md#the-hot-counter) that neither would gain much.

## Tests

`ChainedCommitsTest` runs a crowd under cancels, loss and a kill, beside readers. Each number names its writer, so a value that never committed cannot pass for another.
The simulation counts `CHAINED_HOLD`, about twice in a seed. With a crowd of twelve increments added to its load, 70 seeds had 6,500 such holds, 9 backups, 13 promotions and 17 reshardings, and no failure. 90 more found the livelock above. The stories `chain*.txt` and `turns-of-a-team.txt` have each rule.

## It is the compiler

We ran [three crowds in a row](experiments/crowds/counter-rounds.patch) on one cluster, each of 5,000 and on a counter of its own. Three nodes had 12 cores of a machine whose other cores were busy. Each row is one run, and every result was checked.

| Seconds; CPU-seconds | The first crowd | The second | The third |
| --- | --- | --- | --- |
| As it is | 4.6; 46 | 2.4; 15 | **1.6**; 8.5 |
| With no doomed first attempt | 7.2; 56 | 2.5; 13 | 1.5; 7.2 |

**So the design meets the 2 s once its code is compiled, and misses them on nodes that have never met a conflict.** Four fifths of the first crowd's CPU time are the compiler and the code that waits for it.
One node with one lane, on two cores that it shared with the driver, took 10.5, 5.6, 3.0, 2.9, 2.7, 2.5 and 2.4 s for seven crowds. In the first crowd of such a run, the compiler had 47% of the samples.

### Skipping the doomed attempt, again

[The patch](experiments/crowds/no-doomed-attempt.patch) has a worker remember the tuples that a shard has lately said were gone from a busy counter. A first attempt that claims one is not made, and its workflow joins the line at once.
That saves an append, a prepare and a decision. The earlier try had failed since the review began before the last answer was in the log. Here the home holds back the review's load until it is.

It passed `ChainedCommitsTest` and 200 seeds. It saves about 15% of a warm crowd's CPU and none of its time, and its one cold run was slower, though within the 4.5 to 13 s that cold runs have taken. We left it out.

**Wrong guess: that the doomed attempts are half of the work.** They are half of the time only since they come first, and run while their code is interpreted.

To reach 2 s cold, a node's warm-up would have to run about 10,000 such workflows, which costs some 20 CPU-seconds at every start. [Three crowds of 300](path-to-the-ack.md#the-hot-counter) gained a fifth.
