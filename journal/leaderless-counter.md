# Positions from a counter without a leader

## The problem

Every commit and every read needs a position, and the control group's leader handed them all out. When that node died,
everybody stalled for about 0.7 s. With 50 ms of delay on it alone, the median ack went from 9 to 124 ms.
[An earlier experiment](positions.md#the-leaderless-counter-built-and-compared) showed that a counter on a quorum is as fast and does not stall,
but left gaps in how the counter survives restarts and changes of members.

## What all designs share

Each voter of the control group keeps a counter in memory. A request has every voter take ticks for it. The median offer is
above all earlier positions and below all later ones, so one round trip is enough. If a voter is silent and the others differ,
the lower one is raised first (ABD's write-back). The designs differ in what happens when a voter forgets its counter, or is replaced.

## Options

| Design | Verdict |
| --- | --- |
| 1. Epochs in the view that name each voter's process, and a protocol that seals the last epoch ([the patch](experiments/control/quorum.patch), against `d5e6845` or shortly before) | Rejected. Sealing takes a new process as proof that the old one is dead, which is false for twins. A majority lost for good needs its own repair, and a drain must wait for the seal. |
| 2. Sealing by a lease | Rejected on paper: a clock would be part of safety. |
| 3. Fence old epochs at the shards | Rejected on paper: one shard without a majority would stop positions for all. |
| 4. The epoch is the last entry of the control log, and a majority must agree on it | Modelled and built. Safe, and needs no sealing. But it **stalled for 128 ms** in the first test with a cut-off leader: a new leader appended an entry and lost its lead at once, so the two remaining logs ended differently until the next election. |
| **5. The epoch is just the high half of the counter, and a majority must agree only on the members** | Chosen. |

**The wrong guess** in 1 and 4 was that epochs must be *agreed*. They need only be *high*. A restarted voter has an entry
committed in the control log (it *enrols*), and sets its counter to that entry's term and index. That is above everything that
anybody has offered, and spreads to the others by the ordinary write-back. Elections and ordinary entries no longer matter.

Raft then does the rest.

- Only a proven voter answers, and it names the members as of its last entry. A change of members is committed only once a majority
  has it, so an outdated majority cannot answer.
- A voter that sees new members also jumps to a new epoch. After two changes, a majority may have nobody who saw the last position.
- An answer lists the [incarnations](old-disks.md) that its voter knows. The old machine of a replaced node is dropped from the count.

## The gaps of the first experiment

| Gap | Now |
| --- | --- |
| A majority of the counter's replicas is gone for good | They are the control group's voters, so the control group's own repair is the counter's. |
| A restarted or new replica waits for one or two epochs | It counts after one entry. That still needs a control leader: a restart and a second failure within one election stall positions until it is over. |
| Twins | Closed, by incarnations. |
| Epochs do not continue from terms | An epoch is the term times 2^32 plus the index, so it is above every earlier position. |
| No tests | `PositionsTest`, `CounterReplicaTest`, `CounterTest`, the simulation, and two planted bugs. |

## The model

[Counter.java](experiments/model/Counter.java) searches all histories of two requests, with up to three log entries, two terms, two
restarts, one twin or two changes of members. Raft's steps are atomic in it; a request's are not. It finds each of six planted mistakes, and no
violation without them in 18 million states ([results](experiments/model/counter-results.txt)). It does not combine twins with changes of members.

## Figures

In virtual time (`CounterTest`), no request waits over 20 ms while each member in turn is cut off, returns, is killed and restarts. The leader
needed 655 to 714 ms. The price is packets: a request goes to every voter, where it went to a bare majority.
