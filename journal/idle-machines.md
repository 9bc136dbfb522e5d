# Idle machines, and a cluster that rests

**Decision.** In a cluster of over eight nodes with more nodes than shards, replicas are scattered over all machines. A lead reaches an idle machine by a chain of handovers, if that saves more than the handovers cost.
In every cluster, a backlog no longer counts as sickness.

**All figures on this page are counts from a model in virtual time, unless they say otherwise. They say nothing about latency.**

## The problem

On [300 machines](real-machines.md#the-release-on-300-machines), two that led 2.6 and 2.8 shards were the homes of 65% of the slowest purchases, while 247 led nothing. An outside review then ran 78 machines.
In 17 minutes with no fault, they set a node aside 119 times, handed a lead over 235 times, and copied 62 replicas. In two minutes after a power cut, those counts were 62, 162 and 38.

Reading the code gave five causes.

- **Shards lay on fixed sets of three nodes.** Most sets had three shards, so each follower led another, and no lead could leave its set without a copy.
- **A node that was set aside stayed the preferred leader.** So its successor led two shards for as long as that lasted, and each verdict cost a second handover on the way back.
- **Steal was all or nothing.** It made 214 of 264 verdicts on the 300 machines. And a leader was usually too busy to report it at all.
- **A node's wait to be taken back counted as being slow.** After two relapses that wait is 20 s, so a node that was well again had its replicas copied away.
- **A follower counted with its shard's whole weight,** although it applies nothing. Each change of a weight could start copies.

The review says that only 66 of its 78 machines held replicas. By the code and the model, all 78 did. Replicas were gathered on 66 nodes only in clusters of more than 192.

## The model

`UnevenMachines` runs the real `ControlLeader` among modelled machines, with 64 shards, two lanes and three zones. The machines differ by a factor of two. A host usually takes 6% of the time, and 25 to 55% in spells that last 90 s and come every 15 minutes, on average.
Each machine stalls for 1 to 4 s about every 40 minutes, and lags when it is full. Five shards are 1.5 to 3.4 times as busy as the others. A machine counts as slow during a spell.

The means follow the real runs. **The lengths of the spells and the stalls are guesses,** since those runs kept only means over periods. With its first parameters, the model gave the old code 64 to 114 verdicts and 115 to 205 handovers, against the real 119 and 235.
It gave only 3 to 6 copies, against 62. The real load was started and stopped many times, which changes weights, and the model's is steady. That may be the reason, but we did not show it.

"After" is the first version, with a handover's price of 0.25. [Real machines then changed it](#on-78-real-machines). Each cell has the range of three seeds. Leads that share a machine, or are on a slow one, are means over the time.

| | Set aside | Handovers | Copies | Leads that share | Leads on slow machines |
| --- | --- | --- | --- | --- | --- |
| 78 machines, 17 calm minutes, before | 64 to 114 | 115 to 205 | 3 to 6 | 1.2 to 5.3 | 4.0 to 4.2 |
| After | 58 to 67 | **168 to 192** | 0 | 0.5 to 0.6 | 2.2 to 3.1 |
| 300 machines, before | 403 to 418 | 226 to 267 | 108 to 140 | 4.6 to 5.9 | 3.2 to 4.2 |
| After | 122 to 152 | 89 to 111 | 0 | 0.0 | 1.1 to 1.7 |
| 78, a minute of recovery, before | 78 to 105 | 92 to 157 | 0 | 45 to 49 | |
| After | 0 | 0 to 3 | 0 | 0.0 | |
| 300, before | 357 to 384 | 134 to 172 | 29 to 75 | 41 to 48 | |
| After | 0 | 0 to 1 | 0 | 0.0 | |
| 78, two minutes of overload, before | 107 to 126 | 189 to 231 | 0 | 43 to 45 | |
| After | 0 | 0 to 2 | 0 | 0.0 to 0.1 | |
| 300, before | 206 to 217 | 393 to 461 | 129 to 261 | 52 to 53 | |
| After | 0 | 0 to 1 | 0 | 0.0 | |
| 6 machines and 12 shards, calm, before | 16 to 24 | 90 to 121 | 4 to 8 | All | 0.7 to 1.3 |
| After | 15 to 28 | 86 to 145 | 3 to 9 | All | 0.8 to 1.5 |

**In that version, 78 calm machines handed over no fewer leads than before.** Each machine that goes bad costs a chain of handovers, and with only 13 idle machines the chains are seldom direct.
About 117 handovers follow from verdicts alone, which the manual promises within seconds. The price of a handover decides the rest, and the last row has a price that no steal can pay.

| 78 machines, calm; means of three seeds | Set aside | Handovers | Leads that share | Leads on slow machines |
| --- | --- | --- | --- | --- |
| The old code | 95 | 173 | 3.8 | 4.1 |
| Chains at a price of 0.25, without the scattering | 75 | 159 | 2.6 | 3.4 |
| Scattered, at 0.05 | 64 | 356 | 0.6 | 1.3 |
| At 0.15 | 61 | 240 | 0.5 | 2.0 |
| At 0.25 | 61 | 178 | 0.5 | 2.5 |
| At 0.5 | 61 | 136 | 0.5 | 3.8 |
| At 20 | 62 | 117 | 0.5 | 4.3 |

At 0.25, a machine that loses a quarter of its time is worth one handover, and one that loses half is worth three. The three worst homes on the real machines had lost 37 to 57%.

## On 78 real machines

The first version (`72d2fd0a0`) ran once, on noisy hosts. It handed over 114 leads in six minutes. At 10,000 purchases a second its p99 was 4.6 s, all from one cascade of ten seconds.
A node was set aside, and its lead went to a machine that had led nothing. That one fell silent while it compiled and replayed, and was set aside too. In all, six nodes were set aside in 8 s, and chains added to the handovers.

**Wrong guess: that a handover costs its shard a fraction of a second.** Under load it costs seconds, and the model has no cold code. Three things changed together.

- The price is 1 and not 0.25. A usual shard then leaves only a machine that is half as fast as its next one.
- In a cluster with idle machines, a node that has just taken a lead is not judged for 8 s.
- No chain begins under strain. The lead of a sick node then goes to a follower, as it does in a small cluster.

| The model, 17 calm minutes | Set aside | Handovers | Copies | Leads that share | Leads on slow machines |
| --- | --- | --- | --- | --- | --- |
| 78 machines, three seeds | 48 to 54 | 76 to 99 | 0 | 0.3 to 0.5 | 3.6 to 5.3 |
| 300 machines, one seed | 140 | 61 | 0 | 0.0 | 3.6 |

So there are half as many handovers as with the old code, and **about as many leads on slow machines.** What stands in the way is the cost of a handover to a machine that has never led. Nothing here lowers that.

## Options

| Option | Verdict |
| --- | --- |
| Copy a replica to an idle machine, and then move the lead | Rejected on paper, except for a node that stays slow. A spell lasts a minute or two, and a large shard's copy takes longer. |
| Two shards on each set of three nodes | Rejected on paper. It needs 96 machines for 64 shards, and the second slow machine of a set has nowhere to go. |
| **Scatter the replicas, and pass leads along a chain** | Chosen. Shards on the same three nodes can share packets, so clusters with no more nodes than shards keep those sets. With one lead on each node, only an append and another shard's answer on the same lane could share one. We did not count that. |
| Keep gathering replicas on as few nodes as there are shards | Deleted. [It kept every successor warm](many-nodes.md#a-new-leader-that-had-never-led), but only by making each one a leader of two. |
| A grade for each machine in the view | Rejected on paper. Every spell would be a new view for all nodes to save, and an upgrade would have to wait for the field. Speeds are in the control leader's memory. |
| Time a fixed piece of work on each machine | Not built. It would also show a machine that is slower without any steal, **which nothing does now.** It cannot be calibrated without real machines. |

**Followers that lead nothing ran a fair share of the workflows,** which was 18% on 78 machines, and would have become two thirds on 300. Those are now the slowest machines, and each such workflow has two more hops.
So in a large cluster they get one workflow in 128, to keep the program loaded, and more only while the leader's lane lags.

## Strain

A node says in its heartbeats that it is recovering, for a minute after a restart. While most do, nobody is set aside, and weights and speeds are not measured. The flag is the node's own, so a new control leader knows at once. Rebuilding lost replicas and draining go on.

The cluster is overloaded while most nodes that lead have a lag of 10 ms. The usual lag and round trip are then those of the leaders, since on 300 machines the median node is idle, and their limits double.

## Wrong guesses

- **That an idle machine loses less time to its host,** so that steal should be divided by the time that the machine wants. On the 300 real machines, those that led nothing lost 0.32 to 0.50 cores, and leaders 0.21 to 0.34. That ratio would have made every idle machine look slow.
- **That an overload should end every wait whose verdict would not be passed today.** On six modelled machines, the absence of a node was itself the overload. It came back, was set aside again, and the handovers rose to 130 to 178. Now the others must be as slow as it was.
- **That the control group could be placed last, as before.** Among scattered shards it landed on full nodes, and a new cluster began with copies. `PlacementTest` found that.
- **That scattering costs nodes without replicas nothing.** A node with only two peers measures two more, and chose those. `SimulationTest` counted 48 packets a second for them, against its limit of 10.

## What it costs

- A successor in a very large cluster has never led. On 12 real machines, that once made a failover's longest wait 1,046 ms and not 854, and on 300 it was one of four suspects for a stall of 9 s.
- 64 shards now lie on up to 64 sets of nodes, and not on 22 or 26. Two deaths in different zones are more likely to stop some shard, and stop fewer when they do.
- In a large cluster, a sick machine that has just taken a lead keeps it for up to 8 s longer.
- A machine that is sick when the whole cluster restarts keeps its leads for a minute.
- A machine that loses time to its host stays ready, so clients of a large cluster keep asking it.
- A cluster that was founded on fixed sets keeps them, as in the second row above. One with more nodes than replicas copies up to two thirds of its replicas once, after its upgrade.
- An overload in which no lane lags, because packets queue before the lanes, is not recognized.
