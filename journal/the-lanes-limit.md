# The lane's limit follows its own lag

**Problem.** One rule failed in two opposite ways. A lane's `ConcurrencyLimit` shrank when its event loop was over 8 ms late, and grew when it was under 4 ms late.

- In a flood, accepted purchases waited 150 to 420 ms at the p99, against a target of 150.
- On [six real machines](real-machines.md), the limit stood at 64 to 128 beside lanes that were half idle, and starts were refused.

## How we looked

[`knobs.patch`](experiments/admission/knobs.patch), which applies to 8531344b, lets a running node change the rule, delay its packets and stall its lanes. It logs each lane's limit, lag, use and queues, which [`lanes.py`](experiments/admission/lanes.py) sums up.
`bench flood` then runs several settings in turn on one cluster, and **checks no result**. The kernel had no netem. A lane's *use* is the part of its time in which it computes.

**In a flood the limit ballooned.** Three nodes on 12 cores were offered 11,000 a second. The lanes were 95% busy within half a second, with the limit at 160. It went on growing to 300, and on some lanes to 500, since the lag was still under 4 ms.
A commit takes some twenty turns, so turns of 5 to 10 ms alone are 100 to 200 ms. When the first approvals came, resumes waited for up to a second. With the limit held at 64, the lanes were still 90% busy.

**On slow machines it fell, for a lag that it could not cure.** A lane that waits for a core is late however little it has to do. Each task also holds its place for several slow round trips, so by Little's law a low limit bounds the rate.

## Options in a flood

Three nodes on 12 quiet cores were offered 12,000 a second for 8 s, by clients that repeat once. Each cell has three runs. The vCPUs waited for 1 to 8 s in a run.

| The limit | Its place in the run | Commits a second | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| Shrinks over 8 ms, grows under 4, as before | First | 1,209; 4,337; 3,881 | 62; 81; 82 | 500; 220; 208 |
| Does not grow above a use of 85% | First | 4,336; 3,631; 4,626 | 48; 52; 46 | 228; 322; 208 |
| The same, and starts wait while accepted work is 20 ms old | Second | 6,058; 5,951; 5,936 | 39; 41; 40 | 102; 119; 132 |
| Shrinks over 4 ms, grows under 2 | Second | 6,663; 6,456; 6,463 | 75; 59; 59 | 146; 113; 101 |
| Is fixed at 64 | Third | 5,695; 6,382; 6,243 | 43; 38; 39 | 94; 107; 108 |
| **Follows lag times use, around 3 ms** | Third | 7,477; 7,077; 7,322 | 60; 66; 60 | 115; 157; 414 |

**The experiment had a flaw.** The warm-up of 14 s was too short, so the first place in a run met cold code, and its two rows do not compare with the others. In an earlier single run on a busy machine, the old rule came second, at 6,561 a second with 130 and 851 ms. The target of 4 ms had 7,354, with 82 and 253 ms.

A limit near its floor has the shortest waits, but commits 15% less, since its batches are small. That misses the 90% of the best goodput that we want, so we took a target of 3 ms. Its p99 of 414 came from the flood's first two seconds; the later ones had 80 to 115.

## Options on slow machines

Three nodes on nine cores with six shards were offered 2,200 a second for 8 s, with approvals after 6 s. Each hop took 4 ms, unevenly, and the lanes stalled at random. The cells are the starts that were refused of 17,600, in three runs.

| The lanes are stalled | The old rule | Lag times use, against 8 ms | The limit, before and after |
| --- | --- | --- | --- |
| Never, but the code is cold | 10,927; 194; 1,136 | 712; 72; 196 | 89 to 151; 136 to 150 |
| A third of the time, for 6 ms | 1,113; 0; 91 | 0; 0; 0 | 145 to 198; 209 to 229 |
| 43% of the time, for 12 ms | 801; 1,664; 1,924 | 330; 956; 1,595 | 209 to 224; 263 to 284 |

In the last row the lanes computed for 55% of the time, so they were really full, and no rule can help much. The median wait was 200 ms with either rule in the second row.

`SlowHopsTest` has the case of the real machines in virtual time: hops of 5 ms, lanes that are 10 ms late at a use of 45%, and 600 starts a second at each home.

| The lag | Refused of 7,200 | A start's p50; p99, ms |
| --- | --- | --- |
| Counts in full, as before | 297 | 455; 3,458 |
| **Counts by the use** | 0 | 57; 167 |

So the reading of the real machines holds, if their lanes were over 8 ms late. The test sets that lag and that use, and does not derive them.

## The rule

The limit shrinks while **lag × use²** is over 3 ms, and grows while it is under that and work is held back. A full lane may thus be 3 ms late, and one that computes for half of its time 12 ms.

- The square is a choice, and no law. With lag × use against 3 ms, the stalled lanes above would have been held tighter than by the old rule. With the square they are held about as in the second column.
- A use below a half counts as a half. A lane that is blocked on reads from disk has a low use, and its lag is its own.
- Lanes that several namespaces share keep their target of 1 ms.

**The rule as it landed was not in the two tables of real nodes.** In a flood it differs little from its row, since the use is 97% there.

## The whole benchmark, before and after

`bench flood --variant inline --rate 3000 --warm-up 25 --limit 4500 --duration 20 --server-cores 0-11 --driver-cores 12-31 --loops 6` ran three times on each build, alternately. The vCPUs waited for 0.4 to 1.4 s in a run. The later build also has other changes, so this is not the rule's gain alone.
The flood lasted 20 s, and not the target's minute. No purchase aborted, every promise held, and waits were normal again after 5 s in all six runs.

| | 8531344b | 83ad5fc5 |
| --- | --- | --- |
| Commits a second | 6,012; 6,809; 6,885 | 5,645; 6,895; 6,908 |
| p50, ms | 89; 73; 76 | 70; 59; 61 |
| **p99, ms** | 353; 317; 649 | **667; 331; 189** |
| The p99 of the second half | 162; 138; 152 | 173; 104; 101 |
| The worse p99 of the first two seconds | 403; 657; 857 | 857; 656; 621 |
| The p99 of 3 s at the limit, before the flood | 173; 40; 35 | 50; 58; 60 |

**The target of 150 ms is missed.** The median fell by a fifth, and a standing flood meets the target in two runs of three. The first two seconds are no better, and they hold a tenth of these purchases. They would hold 4% of a minute's, which still sets the p99.
The last row may be a cost of the new rule, or of another change. We did not find out.

The floor is about 100 ms, which is what later floods on one cluster had from their first second on, in most of the runs above. So the next thing to try is a warm-up that includes an overload. A [ramp for starts](first-seconds.md#a-ramp-for-starts-which-lost) has been tried.

**One run collapsed.** On a busy machine, with four cores for the driver and the stubs together, a flood of 12,000 a second with three repeats built waits of 10 s, and 8,303 purchases aborted for lack of quotes. Every promise held.
The six runs with twenty cores for them show nothing like it, so the stubs were probably saturated. We did not measure their CPU. If so, it shows a gap: starts are not held back for a service whose inline answers come later and later.

## Posted answers do not meet the limit

With all answers posted over 96 connections, the lanes are under 1 ms late and the limit rests at 128. `SenderQueue` sets the pace there. Five floods of 6 to 10 s on one cluster had p99s of 316 (cold), 146, 374, 149 and 122 ms, at 1,100 to 1,750 a second, with no relation to the rule.
The worse ones come from the pace's first swings. The pool is the bottleneck: 96 connections, twelve answers a purchase and a replicated write for each receipt.

## The flood whose p99 was 23 s

That [one run on a starved host](first-seconds.md#the-final-code-has-no-clean-figure) had its slow acks after the flood's end. We made the like happen with three nodes and the driver on two cores, and one node frozen for 1 s in every 5.

A client leaves a silent node, and repeats its open starts elsewhere. Some of those had been accepted. **The door cannot tell a repeat from a new start, so it refused them for as long as the flood lasted,** and their clients did not ask for outcomes that had long been there. The first run's history is gone, so its cause is likely but not proven.

A client now sends `Fermata-Repeat: true` once a try has had no definite answer. If such a start would have to wait, the node first asks its home whether it has that start. Each row is one run of `bench flood --variant inline --limit 150 --duration 30 --shards 3`.

| A marked repeat | p99, s | The longest wait, s |
| --- | --- | --- |
| Is treated like any start | 32.1 | 60.3 |
| Is looked up when it would be refused | 5.3 | 16.0 |
| **Is looked up before it waits** | 4.2 | 6.7 |

The freezes went on after the flood, where the checker excuses no fault. It reported 357, 473 and 22 violations. The twenty that it printed of the first and of the last run were idempotent calls that came twice, as a freeze allows. We did not look at the others.

- **Looking up every start** needs no header, but a flood brings several refusals for each purchase, and each would cost a hop to a full lane.
- **A client that asks for the status** after a 429 could take another input's workflow for its own.
- Transactions are not looked up, since the door does not parse them.

## What is left

- The first seconds of a cluster's first flood are slow, with either rule. The code for waiting and refusing has probably not been compiled yet.
- The six machines used 10.8 of their 24 cores at 2,200 a second, and their hosts took up to half. At 5,000 they may be short of CPU, whatever is admitted.
- We removed no other limiter or delay. The traces showed none that this rule makes needless.
