# Positions: one sequencer, on every commit's path

This design has been replaced by [a counter without a leader](leaderless-counter.md).

## The problem

Commits need one serial order that agrees with real time, whichever nodes the clients talk to, and
a read needs a place in that order. Whatever gives out places sits between a workflow's last answer
and its ack, so its latency and its failover go straight into the figure that matters most.

## Options

| Option | Verdict |
| --- | --- |
| Timestamps from clocks | Rejected on paper: real-time order is lost when a clock jumps, and safety was to rest on no clock. |
| Read locks in place of snapshots | Rejected on paper: one reader of a hot item stalls its writers. |
| A leaderless counter on a quorum | [Built later, as an experiment](#the-leaderless-counter-built-and-compared). In virtual time it has no failover stall, and no less load. |
| **(term, counter) from the control leader's memory** | Chosen. No disk write: the leader only confirms, with a round begun after the request arrived, that it still leads. |

The protocol was modelled before it was built ([experiments/model](experiments/model)). The clean
commit model kept its promises over 100,000 runs and 310,072 commits. Each shortcut that would make
positions cheaper broke a promise almost at once:

| Shortcut | First seed that breaks |
| --- | --- |
| Take the position before the holds are durable | 0 |
| Keep a position from an earlier attempt (which is what prefetching would be) | 0 |
| Answer without confirming the lead | 2 |
| Let a replica with an unproven disk confirm the leader | 622 |

So a position costs two round trips, asker to leader and leader to a majority, and cannot
simply be fetched ahead. (It can, if the shards say when it must be thrown away: [footprints](fewer-hops.md) came later.)
The two now [run side by side](failover.md#the-control-leader), and what follows is about the way before that, which remains
the fall-back. What is left to choose is how to batch.

## How many requests a lane may have in flight

Askers in one turn of a loop share a request. Measured with the real lanes and replicas in virtual
time ([experiments/control](experiments/control)): five control replicas, a round trip of 0.4 to
0.6 ms, free CPU, 10,000 Poisson arrivals on one lane. The floor is therefore about 1,000 µs. Each
cell is p50 / p99 in µs, and the packets that the leader's node sends for each position.

| In flight | 200 a second | 2,000 a second | 20,000 a second |
| --- | --- | --- | --- |
| 1 | 999 / 1,917, 5.4 | 1,443 / 2,011, 2.4 | 1,477 / 2,010, 0.25 |
| 2 | 991 / 1,452, 5.5 | 1,190 / 1,778, 3.8 | 1,256 / 1,585, 0.49 |
| 4 | 990 / 1,418, 5.4 | 1,166 / 1,775, 4.0 | 1,363 / 1,925, 0.56 |
| **16** | 990 / 1,418, 5.4 | 1,138 / 1,510, 4.0 | 1,296 / 1,840, 0.97 |
| 4, and the leader's confirmations overlap too | 985 / 1,094, 5.5 | 992 / 1,424, 4.9 | 1,122 / 1,582, 0.99 |

The first guess was 4. It turned out worse than 2 under heavy load, probably because answers that
share a confirmation come back together, and the freed requests then leave together. 16 is as good
or better at the rates that one lane really sees, for the same packets.

Most of what remains above the floor is on the leader: a request that arrives while a confirmation
is out waits for it to return before the next begins. Lifting that (the last row) saves about
0.3 ms at p99, but its pings then grow with the requests, on the one node that cannot be scaled out.
On real machines the pings mattered more, so [two may now be out](three-hundred-nodes.md) at a time.

## The stall when the leader dies

The longest wait of any asker, at 500 positions a second, over 20 seeds, in virtual time: **629 to
723 ms**, median 684. It is the same whether the process is killed or the machine falls silent,
because it is the election's timeout, and the router finds the winner within its next tick. An
earlier version of the elections gave 838 to 981 ms.

## What else runs on that thread

The leader also plans placement, and positions wait while it does. The first planner compared every
node for every replica: **16 to 17 ms** a plan at 300 nodes and 64 shards, warm, with nothing to
move. Looking only at each zone's lightest nodes made it **0.84 ms** (26 ms for the first, cold
call). It plans only when a heartbeat or the view has brought news. For the same reason JARs stay
out of this log, and heartbeats cost no entries.

## The leaderless counter, built and compared

On real machines the leader's lane was 33% busy and its loss stalled everyone for 0.75 to 0.91 s, so the alternative was built:
[quorum.patch](experiments/control/quorum.patch). **It is not in the product, and has never run as a real process.**

**How it works.** The control group's five members are *keepers*, each with a tally in memory. An asker has every keeper take ticks
for it. A tick with its keeper's index is an offer that nobody else gets. An offer is above all earlier positions if it is the highest of
some majority's, and below all later ones once a majority has reached its tick. **The median of five is both**, so one round trip does;
on paper we had counted two. If a keeper is missing and the others disagree, a second round raises those behind.

**No disk and no clock.** A position is (epoch, offer). An epoch is agreed in the control log and names each keeper by node *and start*, so a
restarted node counts for nothing in it, whatever its disk holds. After a restart or a change of members, the control leader begins a new epoch.
Nobody takes a position in that until the old one is *sealed*: a majority of its keepers have moved on or restarted.

**All figures here are virtual time, with free CPU** ([Compare.java](experiments/control/Compare.java)). Real lanes and replicas run on nine nodes
in three zones, and 64 more nodes ask, at random times. A round trip takes 0.4 to 0.6 ms on the even network; on the ragged one it takes 1.3 ms on
average, with an exponential tail. 5,000 a second is one position for each purchase at Tidewell's peak. Packets are those sent and received, of every kind.

| No faults; one seed, 4 s | Leader: p50 / p99, µs | Counter | Leader: packets a position, busiest node / all five | Counter |
| --- | --- | --- | --- | --- |
| Even, 5,000 a second | 535 / 591 | 505 / 581 | 2.08 / 6.1 | 2.09 / 10.1 |
| Even, 25,000 | 535 / 591 | 526 / 590 | 2.02 / 6.0 | 2.02 / 10.0 |
| Ragged, 5,000 | 1,730 / 3,956 | 1,776 / 3,526 | 2.08 / 6.1 | 2.29 / 11.1 |
| Ragged, 25,000 | 1,729 / 3,975 | 1,945 / 3,582 | 2.02 / 6.0 | 2.29 / 11.4 |

| The longest wait in a run, ms: least to most of 10 seeds; even network, 5,000 a second | Leader | Counter |
| --- | --- | --- |
| The control leader is killed, and its connections break | 30 to 67 | 2.1 |
| It falls silent, or is frozen for 1.5 s | 655 to 714 | **2.1** |
| It is slow: 20 ms more on each packet, which brings no election | 41, and that is the median too | **2.1** |
| A follower is silent, frozen or slow | 22 | 2.1 |
| A follower is wiped, and is back in 0.5 s | 172 to 173 | 2.1 |
| A member is drained and replaced | 22 | 2.1 to 2.5 |
| The leader's zone falls silent | 655 to 714 | **2.1 to 2.2** |
| Another zone does, with two members | 22 | 2.1 to 2.2 |
| Three followers restart within 50 ms, and then the leader falls silent | 625 to 712 | **232 to 1,152** |

While a keeper is missing, the counter's p99 is 1.1 ms in place of 0.6, which is the second round.

**What was checked.** `./fermata simulate` passed seeds 900,001 to 901,500 with the patch (102,180 commits). The first version failed one of them, 901,112:
its packets did not make a lane look for a detour, so a node behind a hole waited for ever. `CutOffTest` found that a node which was cut off kept its readers for
10 s. Both are mended. The harness checks every position for being new and in real-time order, and 100 seeds of its storm (restarts, wipes, splits, moves, loss) passed.
Three planted mistakes were caught: no second round in 20 of 20 seeds, and counting a restarted keeper in 2 of 20. No sealing passed all 20, and fell
only to a scripted split (`straddle`).

**What it does not handle.**

- If a majority of an epoch's keepers is gone *for good* before the next has sealed it, positions stop, and no operator's command helps. The keepers trail the
  group's members by a few ticks, and a drain does not wait for them. A control group of one that moves is the likeliest case. No seed met it.
- A restarted keeper counts as down until the next epoch, which needs the control leader: the last row. A new member takes two epochs, as the first does not know its start.
- Sealing trusts that a node which answers as a new start has no older process still running.
- A running cluster cannot switch to it, since epochs do not continue from terms.
- It has no unit tests of its own, and the nine of `PositionsTest` and `WitnessesTest`, which script the leader's packets, fail with it. Of the other tests, only
  those of `testkit` and `proving.membership` were run; they pass. Backup and restore were not tried. The leader's polls remain as dead code.

**Recommendation: the counter is the better design, for the stall and not for the load.** It is as fast, and turns 0.7 s for everyone into 2 ms. It leaves the
busiest node with as many packets or a tenth more, and gives four more nodes that same load, so it would not bring the lane under 30%. Nor does it help the
workflows whose *shard* loses its leader with the same node or zone. The leader stays for now: its stall is under the limit of 1 s on 120 machines, and it has passed
the fault tests on real processes. Adopt the counter once a drain waits for the seal, it has its own tests, and it has passed those same fault tests.

## Not known

The leader's ceiling lies [above 25,000 purchases a second](earlier-scale-runs.md), and was not found. Of the rules above, random
faults did not catch a leader that skips its confirmation (60 seeds), probably as it steps down before a
successor has answered anyone. `PositionsTest` pins that rule directly.
