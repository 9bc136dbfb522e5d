# Positions: one sequencer, on every commit's path

## The problem

Commits need one serial order that agrees with real time, whichever nodes the clients talk to, and
a read needs a place in that order. Whatever gives out places sits between a workflow's last answer
and its ack, so its latency and its failover go straight into the figure that matters most.

## Options

| Option | Verdict |
| --- | --- |
| Timestamps from clocks | Rejected on paper: real-time order is lost when a clock jumps, and safety was to rest on no clock. |
| Read locks in place of snapshots | Rejected on paper: one reader of a hot item stalls its writers. |
| A leaderless counter on a quorum | Not built. It has no failover stall, but takes two rounds to a majority from every asker. It is the one to try if the stall passes 1 s. |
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

## Not known

The leader's ceiling lies [above 25,000 purchases a second](../docs/scale.md), and was not found. Of the rules above, random
faults did not catch a leader that skips its confirmation (60 seeds), probably as it steps down before a
successor has answered anyone. `PositionsTest` pins that rule directly.
