# The brief's size: fewer packets, and a cluster that rests

## The questions, written before any machine was borrowed

On 78 machines a purchase took 9.3 ms of CPU, where it takes 2 ms on three nodes of one machine. Packets on one machine are nearly free, and its threads wake cheaply, so it cannot say where the rest goes.

| Question | The smallest cluster that answers it |
| --- | --- |
| At 78 purchases a second for each shard, on what does a real machine of 3 cores spend its CPU? Does one lane, or another collector, do better there? | 21 machines of 3 cores with 21 shards, and two of 8 for the load |
| Against `3235b326`, in three alternating runs each: the peak's p50 and p99, the highest rate, the tail beyond it, packets and CPU. Do refusals end within 30 s after a power cut? | 78 machines of 3 cores with 64 shards, and ten of 8 for the load |
| At the brief's full size, with a million parked branches, kills and a power cut, does every promise hold, and is the p99 of 23 s gone? | 300 machines of 3 cores, and eight of 8 for the load |

## Method

The scripts are [the rig's](experiments/real-machines/README.md), and [their output](experiments/real-machines/results-1156f2fcf.txt) is kept. A purchase had 3 to 18 suppliers and an approval after 10 s, and clients asked any node. Nodes had their defaults, a token store, no TLS, and [the probe](experiments/where-time-goes/probe.patch).
Waits are in ms, from when the approval was due until the ack. The old build is `3235b326`. The new one is `1156f2fcf`, so the few later fixes to the pacer and to setting nodes aside did not run here.

On the 78 machines the builds took turns, old first, three times. Each turn was a new cluster, which got 7,500, 5,000, 10,000 and 15,000 purchases a second in that order. The windows were short: 35 s at 5,000, and 15 to 18 s at the other rates.
The checker passed all 29 histories of these runs and of the 300 machines, with 9.9 million commits and no abort. All runs on this page took 570 core-hours.

## The result

| On 78 machines, each of three runs | Old | New | Ratio of the middle runs | Target |
| --- | --- | --- | --- | --- |
| At 5,000 a second: p50 | 29, 24, 25 | **20, 19, 21** | 0.80 | 24, or 0.7 of the old: **missed** as a ratio |
| Its p99 | 112, 71, 92 | **63, 69, 66** | 0.72 | 80, or half of the old: **missed** as a ratio |
| Packets for a purchase | 46, 48, 47 | **37, 36, 36** | 0.76 | 22: **missed** |
| The nodes' CPU for a purchase, ms | 10.8, 10.6, 10.6 | 9.8, 10.0, 10.1 | 0.94 | 5: **missed** |
| The CPU of the tunnels and the rest, ms | 12.2, 12.3, 12.2 | 9.7, 9.8, 9.7 | 0.79 | |
| From the start to the first call: p50 | 31, 26, 25 | 44, 45, 46 | **1.8, a cost** | |
| A new cluster at 7,500: refused | 2, 0, 326 | 140, 183, 474 | Worse | |
| Its p99 | 237, 222, 197 | 297, 175, 356 | 1.3 | |
| At 10,000: refused | 220, 774, 10 | 226, 179, 18 | | |
| Its p99 | 847, 266, 530 | 506, 250, 225 | 0.47, but the ranges overlap | |
| At 15,000: committed a second | 14,610, 14,514, 14,566 | 14,581, 14,495, 14,593 | 1.0 | |
| Refused | 4.2%, 4.2%, 3.2% | 5.1%, 6.8%, 6.5% | **1.5, a cost** | None: **missed** |
| Its p99 | 1,473, 872, 553 | 917, 1,043, 1,049 | 1.2 | 250: **missed** |
| Its longest wait, s | 13.8, 8.9, 4.1 | 1.9, 4.2, 3.0 | 0.34 | |

**The peak's waits are 20 to 28% shorter, and the highest rate has not moved.** The new build's p50 and p99 at the peak are below the targets' numbers, but these machines were quicker than those that the targets came from, where the old build had 33 and 163. Only the ratios count.
Of the rates that we tried, 5,000 is the highest at which either build refused nothing in every run. At one and a half times that, the p99 was within the 500 ms that were asked for, but so was the old build's. At three times that, it is about a second in both.

**The cluster is quieter.** In the first two turns of five minutes, the old build set nodes aside 15 and 7 times, handed 79 and 78 leads over, and copied 19 and 34 replicas. The new one did so 4 and 1 times, handed over 35 and 33, and copied none.

## Where the time goes

This is each build's third run at 5,000 a second. The phases also cover the last 10 s of approvals, in which nothing starts. Each pair is the mean of the purchases around the median, and that of the slowest 1%.
The limit is five round trips and two syncs, at the 1.4 ms and 0.65 ms that the nodes measured here: **8.3 ms**. The typical purchase takes 2.3 times that.

| | Limit | Old | New |
| --- | --- | --- | --- |
| Whole | 8.3 | 22.8; 112 | 19.1; 81 |
| To the home, and the ack's way back | 2.8 | 6.5; 28 | 5.9; 20 |
| At the home, until the program has ended | 0 | 1.2; 9 | 0.8; 4 |
| The shards' votes | 3.45 | 8.3; 49 | 7.7; 36 |
| Positions, beyond the votes | 0 | 3.4; 9 | 1.1; 10 |
| The decision's write | 2.05 | 3.1; 14 | 3.2; 12 |
| The p99 by home machine: half, 90%, last | | 74, 101, 177 | 57, 69, 98 |
| A leader's cores: computing; sending | | 0.48; 0.96 | 0.49; 0.80 |
| Waiting for the disk; taken by the host; idle | | 0.13; 0.05; 1.37 | 0.11; 0.08; 1.51 |

Most of the typical purchase's gain is the position. The last ones are last because of their machines. The home with most of the new build's slowest purchases lost 0.8 cores to its host, and its syncs and round trips took three times as long as the others'.

**Each change's own gain was counted in virtual time, and not on these machines:** see [packets](packets-on-many-nodes.md), [idle machines](idle-machines.md), [the write delay](write-delay.md) and [the pacer](one-pacer.md).

## A power cut of all 78

Each build had one, at 5,000 a second, and its nodes were started again within 5 s.

| | Old | New |
| --- | --- | --- |
| Starts refused, of about 435,000 | 81,721 | 84,640 |
| Refusals ended, s after the cut | Not before the load did, at 70 | About 60 |
| The p99 was below 350 ms again, s after the cut | Not in that time | About 45 |
| The longest wait, s | 75 | 51 |
| Links relayed, in the whole turn | 49,099 | 609 |
| Nodes set aside; replicas copied | 70; 108 | 0; 0 |

Recovery no longer fights itself, but **the goal of 30 s is missed by half.** See [the recovery](recovery.md) for the compilers' part in that.

## The brief's full size

This is one run of the new build on 300 machines. After a first calm load, 50,000 purchases were parked with a million branches. Beside them the peak ran, four leaders were killed at once and started again after 3 s, and 30 s later all 300 machines lost power. Then the parked branches were answered.

| At 5,000 a second | Seconds | Refused | p50 | p99 | The longest |
| --- | --- | --- | --- | --- | --- |
| The first load, calm | 40 | 0, and 111 while the load rose | 33 | **166** | 1,041 |
| Beside the parked branches, before the faults | 15 | 0 | 34 | 2,874 | 8,659 |
| From the kills until 10 s after the restart of all | 47 | 8% | 62 | 48,820 | 67,795 |
| The rest | 53 | 32% | 207 | 47,104 | 63,714 |

**The calm p99 of 23 s did not repeat.** These were other machines and the old build did not run on them, so one run cannot say how much of that is the code. The first call still had a p99 of 3 s in that load.
The p99 of 2.9 s beside the parked branches is as bad as [it was](real-machines.md#the-release-on-300-machines), and **we did not find its cause.** It came and went in spells of seconds, and the load machines resent seven times as many TCP segments as in the calm load.
After the power cut, refusals lasted for 75 s, and the control group declared a node down 3,573 times in the whole run. Half the homes had finished their parked purchases after 12.9 s, 90% after 15.3 and the last after 20.1. The stubs had sent their last answers after 14.7 s.

## What stands in the way

1. **Packets.** With 78 purchases a second for each shard, little can be shared. [This protocol needs about 30](packets-on-many-nodes.md), so 22 takes another one. The [commit with one write](one-write.md) was not built, since its model does not cover cancels, backups and standbys.
2. **CPU.** A quarter fewer packets saved only 6% of it. On 21 machines a profile was flat: the lanes had 71%, the log's thread 12% and the optimizing compiler 10%, and system calls were 25% of the whole. At 15,000 a second the same code takes 5.8 ms a purchase, so the cost is in waking for little work. We take cold caches to be the reason, and did not measure them.
3. **The highest rate.** At 15,000 a second a node had 0.9 of its 3 cores idle, but the machines differ, and a shard has one lane. With a shard on nearly every machine there is nowhere better for a lead to go.
4. **A lead that moves is cold.** In a trial of `72d2fd0a0` at 10,000 a second, one lead went to a machine that had never led. Elections followed, more nodes were set aside, and the p99 was 5.5 s. Handovers have since been priced higher, which makes that rarer and no cheaper.
5. **After a power cut,** every node compiles at once, and the control leader takes late heartbeats for deaths.

## What gained nothing, and our mistakes

One lane in place of two looked promising, since only one of a leader's lanes is busy. On 21 machines, in one run each of `4512add65`, the p50 and p99 were 19 and 89 against 21 and 116, with the same CPU and packets. An earlier run with two lanes had 22 and 61. At three times the rate they were 60 and 389 against 75 and 465. That is within the noise, so the default stays.

Three runs on those machines were lost. `rig down` ends all that was started under the same `RUN`, which included the token store, and one machine's stubs started before their clock. So give `rig prepare` a `RUN` of its own, and look at the output of `rig up` before any load.
