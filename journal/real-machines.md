# The peak on real machines, with a death

## The questions for the release's code, written before any machine was borrowed

The earlier runs, at the end of this page, used builds whose back-pressure was faulty, and whose lanes counted the hops' delay as their own lag. Both have changed since, and only slow hops between real machines can show whether that helped.

| Question | The smallest cluster that answers it |
| --- | --- |
| Does a lane still refuse starts beside idle cores at 2,500 a second, before and after a death? Is the release better than `804cb734` in three alternating runs of each? | Six machines of 4 cores, and three of 8 for the load |
| Do six machines now carry 5,000 a second, and five after a death? If not, in which phase does a purchase wait, and what is full? Do two lanes help? | A second such set, and one machine of 8 cores that judges the histories of both |
| If the new admission is sound there: at the brief's size, is the tail of the starts gone, and does every promise hold with a million parked branches, kills and power cuts? | 300 machines of 3 cores, and eight of 8 for the load |
| With enough load machines, what do 300 cores make of 50,000 a second, and of the loss of a zone at 30,000? | 37 machines of 8 cores, and sixteen of 8 for the load |

## The release's code: method

The build is f3873dac6. The few fixes that followed it were not run on these machines. [The scripts](experiments/real-machines/README.md) and [their whole output](experiments/real-machines/results-f3873dac6.txt) are kept.
The purchase and the waits are as in [the earlier method](#method). Every cluster was new, and had its tokens in SeaweedFS. Both builds were loaded by the new build's drivers and stubs. The runs on 300 machines, on 300 cores and with flags had [the probe](experiments/where-time-goes/probe.patch).

**All three targets are missed again.** Every promise held in all 23 histories, which have 8.3 million commits and no abort.
The runs took 295 core-hours: 62 for the sets of six, 176 for the 300 machines, and 57 for the 300 cores.

## The release on six machines

They had 12 shards in three zones, with TLS for clients and peers. Each rate had its own set of machines, on which the builds took turns. The load began 40 s after the nodes and rose for 40 s.
About 25 s into the full load, the same machine was cut off and lost power, and it stayed dead. "Across" runs from a second before that until ten seconds after it, and "on five" is the 27 to 30 s that follow.

At 2,500 a second:

| Build, in the order of the runs | Committed a second | On six: refused; p50; p99 | Across the death: refused; p99; longest | On five: refused; p50; p99 | Most cores that one host took |
| --- | --- | --- | --- | --- | --- |
| Rehearsal: `804cb734` | 2,187 | 7.4%; 95; 543 | 21.4%; 4,191; 5,790 | 14.4%; 113; 489 | 1.9 |
| **f3873dac6** | 2,511 | 0.0%; 77; 187 | 0.0%; 634; 1,201 | 2.6%; 84; 292 | 0.4 |
| `804cb734` | 2,291 | 6.6%; 99; 438 | 14.3%; 997; 6,459 | 8.5%; 132; 331 | 1.0 |
| **f3873dac6** | 2,346 | 0.0%; 109; 450 | 9.8%; 1,025; 5,164 | 18.7%; 189; 1,184 | 1.6 |
| `804cb734` | 2,409 | 0.0%; 85; 225 | 10.1%; 1,497; 5,877 | 10.7%; 113; 372 | 0.2 |
| **f3873dac6** | 2,448 | 0.3%; 74; 227 | 0.5%; 651; 1,109 | 5.7%; 105; 427 | 1.0 |
| `804cb734` | 2,380 | 1.9%; 97; 278 | 10.9%; 1,083; 6,283 | 12.0%; 113; 358 | 0.5 |

At 5,000 a second:

| Build, in the order of the runs | Committed a second | On six: refused; p50; p99 | Across the death: refused; p99; longest | On five: refused; p50; p99 | Most cores that one host took |
| --- | --- | --- | --- | --- | --- |
| Rehearsal: 8e3fe5805, with the probe | 3,487 | 19.4%; 130; 326 | 47.1%; 3,802; 9,394 | 34.8%; 241; 944 | 0.8 |
| **f3873dac6** | 3,425 | 24.9%; 148; 363 | 35.7%; 1,238; 7,467 | 33.4%; 234; 1,148 | 1.2 |
| `804cb734` | 2,936 | 35.7%; 188; 1,414 | 45.1%; 5,753; 34,113 | 42.1%; 208; 847 | 1.1 |
| **f3873dac6** | 3,291 | 23.6%; 132; 305 | 49.1%; 6,058; 27,848 | 38.8%; 236; 1,649 | 0.8 |
| `804cb734` | 2,882 | 32.8%; 141; 399 | 51.6%; 2,992; 32,137 | 41.9%; 161; 881 | 0.8 |
| **f3873dac6** | 3,509 | 24.1%; 127; 300 | 41.3%; 1,347; 8,639 | 32.1%; 210; 897 | 0.2 |
| `804cb734` | 3,122 | 31.2%; 133; 416 | 39.2%; 1,050; 34,573 | 43.4%; 169; 610 | 0.6 |

**The new admission is sound.** At 2,500 a second six machines refused at most 0.3%, where `804cb734` refused up to 6.6%. In two of three runs the death cost under 1% of refusals and a longest wait of 1.2 s, against 10 to 14% and 6 s.
The release's second run was the worst of all after the death. A host then took 1.9 cores of one survivor, which is the likely cause.

**At 5,000 a second each run of the release committed more than any of `804cb734`,** by 17% at the median. That has a price: the five full machines kept their accepted purchases waiting longer, with p99s of 897 to 1,649 ms against 610 to 881.
In one run 69 purchases waited for 8 to 28 s. Most had been started in the three seconds after the death, and we did not find out where they waited.

**The bottleneck is now the machines' CPU.** At 5,000 a second a machine gave 2.4 to 2.5 cores to its node and 0.8 to its tunnels. Its host took 0.2 to 0.4, and 0.4 were idle. The lanes that led ran for up to 0.7 of the time, and a node's lanes waited for a core for 1.0 in all.
Their limits stood at 76 to 205, at lags of 5 to 15 ms as a rule. A purchase costs 4.0 ms in the nodes and 1.3 in the tunnels. So the peak needs 26 cores, where six machines have 24 and five have 20. **No rule of admission can meet the target here. To fit on five machines with some slack, a purchase must cost about 40% less.**
The collector is the largest part beside the lanes, with half a core on each node.

A purchase waits in every hop, and most for the votes. Our own round trip took 15 to 21 ms. These runs had 5,000 a second for 35 s and no death, on a third set of machines. One of those was set aside as slow for most of each run, so five led. Each pair is the mean of the purchases around the median, and that of the slowest 1%.

| One run each, in this order | A soft maximum heap of 6 GB | The defaults | `--lanes 2` |
| --- | --- | --- | --- |
| Committed a second; refused | 3,435; 33% | 3,451; 33% | 3,591; 26% |
| p50; p99 | 184; 550 | 174; 2,022 | 129; 335 |
| The approver had not been asked yet | 0; 0 | 0; 683 | 0; 1 |
| To the home, and the ack's way back | 51; 222 | 46; 1,294 | 37; 223 |
| At the home, until the program has ended | 6; 238 | 4; 336 | 2; 75 |
| The shards' votes | 71; 136 | 68; 87 | 50; 63 |
| Positions, beyond the votes | 3; 6 | 3; 17 | 3; 4 |
| The decision's write | 25; 44 | 24; 22 | 21; 27 |
| A leader's cores: in the kernel; collecting | 0.50; 0.45 | 0.50; 0.47 | 0.32; 0.45 |
| Its lanes wait for a core | 1.00 | 1.04 | 0.42 |

Two lanes did better, as they had [once before](#what-gained-nothing). That makes two single runs, which is a hint and not enough to change the default. **Wrong guess:** that a larger heap would give back the collector's half core.

## The release on 300 machines

They had 3 cores each and 64 shards, with no TLS. The calm run was the cluster's first load. Then 50,000 purchases were parked with exactly a million branches, and the peak ran beside them.
One leader was killed, 10 s later one lost power, and 10 s after that three of one zone did. Each was started again after a few seconds.

| 5,000 a second | Limit | Calm, and first | Beside the parked branches, with the faults |
| --- | --- | --- | --- |
| Refused, in 35 and 54 s | | 6,365 | 617, of which 40 before the first fault |
| **p50; p99** | 14.5 | **173; 23,355** | **97; 4,740**. Before the first fault: 88; 2,205 |
| The approver had not been asked yet | 0 | 1; 28,256 | 1; 2,759 |
| To the home, and the ack's way back | 5.2 | 43; 136 | 32; 3,980 |
| At the home, until the program has ended | 0.1 | 10; 27 | 4; 43 |
| The shards' votes | 6.0 | 70; 58 | 34; 72 |
| Positions, beyond the votes | 0 | 4; 4 | 5; 9 |
| The decision's write | 3.4 | 15; 34 | 11; 20 |
| The p99 by home machine: half, 90%, last | | 1,524, 16,962, 41,983 | 2,775, 7,171, 12,902 |
| A leader's cores: computing; sending | | 0.60; 1.09 | 0.37; 1.31 |
| Disk; taken by the host; idle | | 0.10; 0.26; 0.96 | 0.11; 0.23; 0.97 |

The phases also cover the last 10 s of approvals, in which no purchase starts. The kill and the cuts each led to a new leader, the cuts after 201 to 415 ms of silence.
When all the parked branches were answered, half the homes had finished after 11.6 s, 90% after 13.6 and the last after 13.7, against a limit of 0.7.

**The calm run is worse than the earlier builds' were, and the run with faults is better.** They were other machines, so neither says anything about the code.
**The tail of the starts is still there, and it is the doubled leads.** Two machines that led 2.6 and 2.8 shards on average were the homes of 65% of the calm run's slowest purchases. Their lanes ran for 0.7 of a core and waited for one as long.
One slow machine twice handed two shards to the same neighbour at once. In six minutes nodes were set aside 264 times, 214 of them for time that their hosts took, and leads were handed over 220 times. Meanwhile 247 machines led nothing.

## The release on 300 cores

37 machines of 8 cores had 148 shards and no TLS, with sixteen load machines. The purchase was the standard one, and the load asked each workflow's home. The three loads ran in this order on one cluster, and their shares began within 0.1 s.

| Offered a second | Seconds | Committed | Refused | p50; p99 | The longest wait |
| --- | --- | --- | --- | --- | --- |
| 20,000 | 23 | 20,045 | 99 | 88; 669 | 5,531 |
| 50,000 | 16 | 32,100 | 21% | 258; 28,923 | 38,665 |
| 30,000, before the cut | 9 | 28,801 | 1.5% | 127; 12,212 | 29,539 |
| 30,000, as a zone of 12 is cut off for good | 12 | 26,121 | 12% | 389; 14,269 | 36,045 |
| 30,000, on the other 25 | 14 | 26,184 | 12% | 378; 8,125 | 21,954 |

The hosts took 1.4 cores of a server on average, and over 5 of the worst. Three or four servers were set aside for most of the first two loads. At 20,000 a second the typical purchase waited 34 ms for its votes and **28 more for its position**, which is a third of its wait.
At 50,000 the cluster accepted about 39,600 a second. A leader's machine spent 3.3 cores on computing and 1.7 on sending, its host took 1.0, and 1.9 were idle. Its busiest lane ran for 0.72 of the time.

**The tail at 50,000 is mostly our own stubs again.** In a sample of 200 purchases that waited over 15 s, the approval came after 2.3 s at the median, but the last quote reached its stub only after 20 s. One of their homes counted 416,000 attempts at quotes as unavailable.
The homes of at least 64% of the slowest had their stubs on the two load machines whose hosts took 3 of their 8 cores. So sixteen load machines are no cure while each node depends on a single one. **The nodes' own tail at this rate is still not known.** At 30,000 the slowest had waited 10 s for their approvers to be asked or to answer, and 5 s between the client and the home. We did not look further.

## What stands in the way of the release

1. **On six machines, the cost of a purchase,** at 5.3 ms with the tunnels.
2. **On many machines, leads that leave a slow machine land on busy ones.** No change has dealt with that yet. Replacing a slow machine's replicas from the spare machines is the design to try.
3. **Hops.** Even the typical purchase took 74 ms or more in every run, so a p99 of 100 ms needs fewer of them.
4. **The rig at 50,000 a second.** Each node should spread its calls over several stubs, or slow load machines should be replaced before the run.

The rest of this page is about the earlier builds.

## The earlier questions, written before any machine was borrowed

One machine cannot answer these. Its packets are nearly free, a dead process there resets its connections, and 32 cores cannot hold the nodes with their load.

| Question | The smallest cluster that answers it |
| --- | --- |
| With TLS and a real token store, what do six machines make of the brief's peak, and of the silent death of one? Is today's code better there than `804cb734`? Which of lanes, shards and packets sets the limit? | Six machines of 4 cores, and three of 8 for the load. Both builds run on the same machines |
| Does every promise hold when machines really lose their unsynced writes under load: one, a zone, and then all, with their tokens in an S3 server? | The same |
| The lanes there wait for a core almost as long as they run. Do priorities, time slices, pinning, fewer lanes or a larger heap cure that? | The same |
| On 300 cores, what sets the p99 at 50,000 a second today, and what does the loss of a zone cost at 30,000? | 37 machines of 8 cores, and twelve of 8 for the load |
| At the brief's size, with a million branches parked, does every promise hold under kills and power cuts, and how long do the peak's purchases wait? What did the quicker positions gain there? | 300 machines of 3 cores, and eight of 8 for the load |
| The 300 machines refused starts beside idle lanes. Is that the machines, or did the changes to admission make it worse? And how do today's code and `804cb734` compare, warm, across a death? | Six machines of 4 cores and three of 8, with all three builds in turn |
| Does the rule that a lane's limit stops growing while its writes queue cause those refusals? | The same, with and without the rule |

## Method

The tools and the purchase are those of [the first table](where-the-time-goes.md#method): 3 to 18 suppliers, an approval after 10 s, and clients that ask any node. Nodes had their default flags, heap included.
[`seconds.py`](experiments/where-time-goes/seconds.py) gives the waits over time, and [the results](experiments/where-time-goes/results-5f160fdd.txt) have more than this page. A death is a partition of one machine, and then a kill.
Waits are in ms, from when the approval was due until the client had the ack.

**Each figure is one run, and the hosts took a tenth to a half of these machines' time.** Two runs of one build differ by as much as two builds do, so this page claims no gain in a p99.
Every promise held in each history that was judged: 24 of them, with 8 million commits. Two were not judged: a first run of `804cb734`, in which two of three drivers gave up while it was cold, and a short probe of round trips.

## Six machines, with TLS and a token store

They had 12 shards in three zones, and tokens in SeaweedFS. TLS covered clients and peers, and not the calls to the stubs. The load rose to 2,500 a second in 55 s, and stayed there for a minute, in which one machine died. The builds took turns on the same machines.

| Build, in the order of the runs | Committed a second | Refused in that minute | p50; p99 | The longest wait |
| --- | --- | --- | --- | --- |
| 5f160fdd | 2,204 | 16,200 | 89; 583 | 5,575 |
| c600da7c | 2,346 | 8,689 | 127; 905 | 1,970 |
| `804cb734` | 2,292 | 12,344 | 103; 583 | 3,119 |
| 5f160fdd | 2,404 | 6,410 | 105; 482 | 1,576 |
| `804cb734` | 2,314 | 10,103 | 120; 989 | 10,273 |

**So the new code is no better there than `804cb734`, within what these runs can show.** A position took 16 and 25 ms at the median in the new build's two runs, against 36 in c600da7c's, but the votes hide it.

The new build seemed to refuse more before the death, so we suspected [its back-pressure](back-pressure.md). These runs had 35 s at 2,500 a second and no death, but for the last. The second and third were on other machines.

| Build | Offered | Committed a second | Refused | p50; p99 |
| --- | --- | --- | --- | --- |
| 91084907, whose back-pressure needs a standing queue | 2,500 | 2,357 | 5,441 | 69; 258 |
| The same | 2,500 | 2,482 | 867 in 26 s | 75; 267 |
| **Without the rule that a limit stops growing while writes queue** | 2,500 | 2,460 | 1,448 | 58; 287 |
| 91084907, for 65 s in which one machine dies | **5,000** | 3,147 | 120,237 | 145; 2,929, and 27,148 at most |

The real machines did not tell the two apart. The rule was removed because it refused starts in virtual time with uneven links. **The peak is not carried on six of these machines, with or without a death.**

**Power cuts.** At 900 a second, one machine lost its unsynced writes and its marks, then a zone, and then all six. No acknowledged commit was lost, no purchase aborted, and no operator was needed. After the last cut, waits were normal again in about 35 s. The longest was 71 s, which we did not explain.

### What gained nothing

The lanes ran for 1.3 cores and waited for a core for 0.9, beside 0.7 idle. So we expected the scheduler to matter. [`modes.py`](experiments/where-time-goes/modes.py) changed it every six seconds in one cluster, at 2,200 a second on c600da7c.

| Threads | p50/p99 of each window |
| --- | --- |
| As they are | 75/255, 66/175, 66/151, 78/246 |
| The collector, the compilers and RocksDB at nice 19 | 90/192, 72/167, 63/133, 79/176, 102/297 |
| That, and slices of 0.1 ms for the lanes and the log | 88/231, 84/224, 68/134, 95/224, 97/212 |
| Lanes pinned | 84/190, 72/201, 61/139, 78/179, 85/762 |
| Lanes and the log at nice −5 | 79/212, 76/167, 64/137, 69/150 |

| A node has | p50; p99 | Cores used by all nodes | Packets a second | Its lanes wait for a core, in cores | Our own round trip, ms |
| --- | --- | --- | --- | --- | --- |
| Three lanes, the default | 77; 319 | 10.8 | 54,000 | 0.92 | 8.9 |
| Two lanes | 64; 151 | 10.1 | 53,000 | 0.47 | 8.1 |
| Two lanes, and CUBIC in place of BBR. One machine was slow, and the table has two of three drivers | 67; 533 | 9.6 | 51,000 | 0.45 | 7.9 |
| One lane, and six shards. It refused 1,500 starts | 74; 199 | 7.4 | 36,000 | 0.05 | 9.6 |

The first row is the run with the changing modes, and is four times as long as the others.

**Wrong guesses:** that the wait for a core was our own background threads, and that BBR's pacing held small packets behind diffs. With one lane that wait is gone, and the ack is no quicker.
Under load a bare round trip took 1.8 ms between the quick machines and 5 ms to the slow one, the kernel's estimate for our connections was 3 to 8 ms, and ours 8 to 9. So a hop costs 4 to 5 ms, half in the network and half in a lane, whatever is tuned.

## 300 cores

37 machines of 8 cores had 148 shards and four lanes each, with no TLS and no token store. The build was f1649b7e. As in the earlier runs at this size, the purchase was the standard one, and the load asked each workflow's home.

| Offered a second | Committed | Refused | p50; p99 | Note |
| --- | --- | --- | --- | --- |
| 20,000 | 19,245 | None | 65; 11,567 | **Our set-up was at fault.** 92% of the slowest were on the four nodes whose stubs shared the slowest load machine. Half the homes had a p99 under 200. |
| 50,000 | 36,511 | 56,222 in 7 s | 340; 11,469 | The same stubs. |
| 50,000, with those stubs moved | 37,938 | 3,000 to 5,000 a second | 147; 6,258 | The drivers began up to 20 s apart, so at most about 45,000 were offered at once. |
| 30,000, and a zone is cut off for 26 s | 28,987 | 20,363 in 20 s | 115; 2,173 | The longest wait was 10.3 s. Before the cut the p99 was 300 to 470, and some purchases already waited 10 s. |

At 38,000 a second a leader's machine spent 2.85 cores on computing and 1.9 on sending. Its host took 1.0, and 1.8 were idle. The slowest 1% spent 6.4 of their 7.7 s between the client and the home, and 82% had four homes, which led 4.4 to 6 shards each.
The votes took 70 ms at the median and a position 47, over round trips of 18. Twelve load machines were too few for a clean run, where earlier runs had sixteen, so the limit of the nodes themselves is not known.

## 300 machines

They had 3 cores each, 64 shards and tokens in SeaweedFS, on 5f160fdd. That build's back-pressure had [two faults](back-pressure.md) that a later change mends, and which may have caused much of the starts' wait. The run was not repeated. After a calm run, 50,000 purchases were parked with 925,000 branches.
Beside them the peak ran while one leader was killed, one lost power, and then three of one zone did. Each was started again after 3 s. Then all the parked branches were answered.

In each pair, the first number is the mean of the purchases around the median, and the second that of the slowest 1%.

| 5,000 a second | Limit | Calm, on a125333b | Calm | Beside the parked branches, under faults |
| --- | --- | --- | --- | --- |
| Refused | | 1 | 2,153 in 25 s | 10,240 in 42 s |
| **p50; p99** | 14.5 | 64; 2,976 | **71; 4,948** | **253; 23,806** |
| The approver had not been asked yet | 0 | 0; 1 | 1; 8,368 | 2; 26,725 |
| To the home, and the ack's way back | 5.2 | 17; 43 | 20; 123 | 71; 1,544 |
| At the home, until the program has ended | 0.1 | 3; 980 | 5; 19 | 24; 18 |
| The shards' votes | 6.0 | 25; 3,101 | 29; 53 | 118; 122 |
| Positions, beyond the votes | 0 | 10; 14 | 9; 13 | 8; 4 |
| The decision's write | 3.4 | 9; 12 | 9; 35 | 31; 25 |
| The p99 by home machine: half, 90%, last | | 2,951, 3,595, 4,274 | 387, 2,438, 13,963 | 17,850, 29,200, 36,578 |
| A leader's cores: computing; sending | | 0.50; 1.02 | 0.54; 1.09 | 0.47; 1.30 |
| Disk; taken by the host; idle | | 0.13; 0.32; 1.03 | 0.12; 0.21; 1.04 | 0.08; 0.34; 0.81 |

Half the homes had finished their parked purchases after 22.6 s, 90% after 23.6 and the last after 25.1, against 10.1, 12.9 and 16.7 before, and a limit of 0.7. The stubs sent their last answers at 21.6 s for half the homes, so all were held up alike, and we do not know by what.

**The tail has moved from the votes to the starts.** A start waited 15 s at the p99 for its first call when calm, and 33 s under faults, so its approver was asked late. That counts the driver's repeats after a 429.
In the calm run 90% of the slowest had three homes, each of which led two shards. Their lanes were half busy and less than 1 ms late, but waited for a core as long as they ran. Quicker positions gain nothing here, since those nodes ask through a proxy.

The cluster also never came to rest. In its first six minutes nodes were set aside 288 times for time that their hosts took, leads were handed over 265 times, and 24,800 links took a detour and came back.

## What stands in the way

1. **A lane refuses starts beside idle cores when its writes are slow.** On six machines its limit stood at 64 to 128 starts in flight, with lanes under half busy, in the one run where we read it, and all three builds refused starts at such a load. A start holds its place through several round trips, so slow hops bound the rate by themselves. We have since [reproduced that in virtual time, and changed the rule](the-lanes-limit.md).
2. **Leads still double up** on many machines, since they move far more often than replicas can follow.
3. **Ten hops of 4 to 5 ms.** On these machines 100 ms at the p99 needs fewer hops, not cheaper ones. Positions through a proxy take as long as the votes.

The runs took 395 core-hours. About 60 of those were lost to a failed `init` that we did not look at before we started the load.

## The manual's figures before these

They came from other machines, with heaps that were touched at the start, no TLS, and a load that asked each home. **They are better than this page's, and no run has shown whether the machines, the load or the code made the difference.**

| Machines | Load | p50; p99 |
| --- | --- | --- |
| Six of 4 cores, with two lanes | 5,000 a second for five minutes, of which 1.7% were refused | 85; 214 |
| 37 of 8 cores | 20,000; 40,000; 50,000 a second | 24; 59, then 64; 195, then 95; 1,771 |
| The same | 30,000 a second, and the hottest item's leader is killed | A p99 of 368 for three seconds |
| The same | 30,000 a second, and a zone is lost for 20 s | Up to 7,900, and 1,721 refusals |

Six nodes on one machine, with round trips stretched to 4.5 ms and syncs to 2.3, had a median of 25 ms at 600 purchases a second with one supplier each.
