# Hot tuples: escrow, turns and steering

## The problem

Thousands of parked workflows may be approved in the same instant, and all want the same tuple. There
are three kinds of crowd. Takes of stock commute until it runs out. Increments of a counter never
commute. Takers of "any job" would commute, but all pick the oldest job. Nothing is locked while a
workflow waits, so whatever keeps these apart has to act in the few milliseconds of the commit.

## How it was measured

`experiments/space/HotTuples.java` runs the whole core (real programs, journals, rewinds and commits)
on 8 shards in virtual time. Each log write and each confirmation of a leader takes 1 ms, and computing
takes none. Workflows observe, park at an outside call, and are all answered within 20 ms. So the
**counts** below are real, and the **times** show only how long the chain of rounds is: they are not
what real nodes would take. Each figure is one run. `alternatives.patch` switches on the options that lost.

## Stock: escrow does the work

| 5,000 purchases of 1 to 3 units | Rewinds each | Log entries each | Virtual time |
| --- | --- | --- | --- |
| Enough stock | 0 | 4.0 | 22 ms |
| 3,000 units | 0.70 | 4.6 | 26 ms |
| 3,000 units, a third of the buyers compete for one last cent | 0.73 | 4.6 | 26 ms |
| The same with backoff in place of turns | 0.75 | 4.7 | 29 ms |
| Two of three items in any order, 3,000 units of each | 0.56 | 4.6 | 77 ms |
| The same with backoff | 0.56 | 5.7 | 60 ms |

The rewinds are those of the losers, who run again to find that it is sold out. Here turns are worth
next to nothing in speed. They stay on for stock because a large order could otherwise be starved by
small ones (`turns-on-stock.txt`).

A grant does not look at the other holds. A claim must survive all holds but its own, which seems to
need one sum for each hold. Moving its own change to the other side of the inequality gives it a
constant floor under one shared sum, and only the highest floor matters (`Tally`). `SpaceModelTest`
compares this with trying every subset of the holds.

## A counter: turns against backoff

Backoff waits a random time below 4 ms, doubled at each conflict up to a cap, and then checks and retries.

| | Workflows | Rewinds each (most) | Log entries each | Virtual time |
| --- | --- | --- | --- | --- |
| **Turns** | 1,000 | 1.00 (1) | 7.6 | 6.0 s |
| | 5,000 | 1.00 (1) | 7.6 | 30.0 s |
| Backoff up to 100 ms | 1,000 | 40.6 (89) | 147 | 4.2 s |
| | 5,000 | 190 (401) | 604 | 20.2 s |
| Backoff up to 2 s | 1,000 | 10.2 (17) | 40 | 7.2 s |
| | 5,000 | 18.2 (37) | 69 | 25.9 s |
| Backoff up to 30 s | 1,000 | 9.8 (14) | 39 | 23.0 s |
| | 5,000 | 12.2 (18) | 46 | 92.6 s |
| Turns, three counters in any order | 1,000 | 1.00 (1) | 10.8 | 6.0 s |
| Backoff up to 2 s, the same | 1,000 | 10.1 (16) | 57 | 8.6 s |

In every run each workflow's outside call was made once. Turns won: their work is linear, and no cap
brings backoff near three rewinds.

**A wrong guess:** that turns would also finish first. They take 6 rounds for each commit, one after
another, because the next workflow starts to check only when the last has been applied. Eager backoff
takes 4, since somebody is always half-way through. It pays with 80 times the log entries, which virtual
time does not charge for. The check after a turn has since been dropped, where the shard already
knows that the claim is false; see below.

## A queue: steering

| 200 workers, 5,000 jobs done | Rewinds each | Log entries each | Virtual time |
| --- | --- | --- | --- |
| **Steered**, 100,000 waiting | 0.00 | 6.5 | 0.43 s |
| Everyone is offered the oldest | 2.00 | 13.4 | 30.0 s |

Without steering, turns rescue the queue from collapse, but make it a counter.

## On real processes

Three nodes on 12 cores. [docs/scenarios.md](../docs/scenarios.md) has the latest figures.

**Turns against backoff**, on quiet cores, one run each of `bench hot-counter --scale 0.2`. For backoff, apply
`experiments/space/backoff.patch` to the commit that it names, and add `--jvm-flag=-Dbackoff=100`.

| 1,000 increments | Rewinds each (most) | Settled in |
| --- | --- | --- |
| **Turns** | 1.0 (1) | 7.8 s |
| Backoff up to 100 ms | 135 (231) | 15.2 s |
| Backoff up to 2 s | 12.2 (20) | 11.6 s |

In virtual time eager backoff had finished first. Here its futile work is paid for, and it finishes last.

The rest of this section was measured with a load average of 45 to 80 from other work.

**The counter.** A turn now comes with the claims that the shard knows to be false, and the worker
rewinds without checking them again. In two pairs of runs, 1,000 increments took 12.2 and 12.2 s before,
and 10.2 and 10.9 s after, with one rewind each. The rounds that went were confirmations, which need no
disk. Three replicated writes remain in each commit's turn, so a counter stays near a hundred a second.

**The bystanders of a hot item.** 5,000 approvals at once are settled in about a second, but purchases of
other items, at 500 a second, wait behind them. No hold or line is involved: the crowd is a second's
work for every lane, and lanes serve in order of arrival. Merely taking the 5,000 replies in and logging
them lasts 200 to 270 ms, before anybody knows what item they are for.

We tried pacing (`experiments/space/throngs.patch`). Runs that wake together for one key go a few at a
time, between the lane's other work.

| Runs of one key at a time | Enough stock: settled | Bystanders' p50, p99 | Scarce: settled | Bystanders' p50, p99 |
| --- | --- | --- | --- | --- |
| **All** | 0.92 s | 277, 754 ms | 1.22 s | 227, 472 ms |
| **All**, under a profiler | 1.12 s | 468, 964 ms | 1.32 s | 279, 695 ms |
| 16 | 1.35 s | 412, 750 ms | 1.41 s | 299, 679 ms |
| 4 | 1.46 s | 114, 350 ms | 2.62 s | 169, 478 ms |
| 4, again | 1.07 s | 83, 230 ms | 2.05 s | 159, 357 ms |

The calm p99 was 22 to 80 ms. At 4, pacing takes half or more off the bystanders' wait while there is
stock, and still leaves it at nine times the calm one or more, against a target of three. It also breaks the
crowd's own target of 1.5 s. So it lost. [A second try](crowds.md), which makes the
answers wait before they are logged, did far better.

## A backlog that fed itself

On a starved machine the [independent check](independent-check.md#found) twice left thousands of transfers among three nearly
empty tills undone. To repeat that at will, a loop of the test kit can now charge for each task. `BacklogTest` has the story:
three nodes of two lanes, 3,000 transfers within 3 s, 30 reads a second, and clients that ask again after 12 s. Each cell is two
seeds of the test's first draft, in virtual seconds until all had ended, or else how many had ended after 300 s. Each row adds
to the one above.

| A task takes | 0.5 ms | 0.7 ms | 1 ms |
| --- | --- | --- | --- |
| Whoever stands aside asks again after 500 ms, as when the check failed | 32, 31 s | 881, 819 ended | 166 ended (one seed) |
| After up to 8 s, in a long line (the first fix) | 31, 32 s | 180, 116 s | 222 ended (one seed) |
| It returns to the line without asking | 30, 30 s | 66, 64 s | 1,583, 1,596 ended |
| A wait for a turn doubles, from 10 s to 60 s | 30, 30 s | 67, 62 s | 2,187, 2,246 ended |
| A home's reminders to a quiet worker double, from 5 s to 40 s | 29, 29 s | 55, 55 s | 182, 159 s |
| **A transaction's desk waits 20 s at a time, not 10** | 26, 26 s | 47, 49 s | 117, 116 s |

So the loop was real, and the first fix had only moved its edge. Whatever each waiter does every few seconds is work in
proportion to the backlog, and it is taken from the few holds whose end everybody waits for. There was no single culprit.

An edge remains, since clients that ask again cost something too: at 1.2 ms a task the backlog takes 310 and 385 s, and at 1.5 ms
it has not ended after 600 s. At 0.1 ms it takes 4 s, before and after. The model charges every task alike, and is no forecast of
real times.

## The rules that are not obvious

- **Only an older contender ever keeps another back.** The oldest therefore passes every line on every
  shard, and there is no deadlock to detect.
- **A turn on one shard is not enough for a workflow on two.** While it waits on the second, the first
  moves on, for ever. From its fourth conflict, it keeps a turn through an abort until that expires.
  The first test of this passed without the rule, because a quick workflow slips through by luck. One
  that needs 50 ms to observe fails without it.
- **Who is sold out gets no turn.** An exclusive turn for each of 2,000 losers would make them find
  out one at a time.
- **A waiter steps aside behind a hold that is 2 s old**, or a dead home would stop every purchase of the
  item, also those for which there is stock (`turns-behind-a-dead-home.txt`).

## Still open

- A worker that dies in its turn costs the line 300 ms.
- The first hold that claims a new pattern with conditions looks at each hold on its channel once. Thousands
  of simultaneous holds with a different such pattern each would be quadratic.
