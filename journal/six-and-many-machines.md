# Six machines, and 300 cores

## The questions, written before any machine was borrowed

One machine cannot answer these, since its packets are nearly free, and 32 cores cannot hold both such a cluster and its load.

| Question | The smallest cluster that answers it |
| --- | --- |
| Do six machines of 4 cores carry Tidewell's peak with a p99 within 50 ms, also with one dead? If not, what is the limit? | Those six, and three of 8 cores for load and stubs |
| Does pipelining the log still win where packets are dear? | The same, with c80dc072 and this build in turn |
| Do 300 cores carry 50,000 purchases a second within 100 ms? Does the hot leader's lane or its network give out? | 75 machines of 4 cores, and about 20 for the load. Only once the hot item's holds are combined |
| Added after the first run: does one paced link to each peer, in place of one for each pair of lanes, shorten the wait? | The first nine machines. One warm cluster switches between the two |
| Added after the second: does compressing what peers send shorten it? | The same |

## The first two sets

5,000 purchases a second, with approvals after 10 s. The waits are the middle of the 5 s reports of one load machine, from when an approval was due. In each run one or two of the six lost 15 to 48% of their time to their hosts,
so only large differences mean anything. The last two rows went through the checker, and every promise held.

| Build, lanes × shards | p50, p99 in ms | A node's process, in cores | Round trip under load |
| --- | --- | --- | --- |
| c80dc072, 2 × 12 | 130, 320 | 1.95 | 6 to 8 ms |
| 4ac78ce4, 3 × 18 | 75, 200 | 1.8 | |
| The same, with a window of 1.2 ms for 0.25 | 72, 260 | 1.8 | 5 to 8 ms |
| 4ac78ce4, 2 × 12 | 60, 220 | 1.7 | 5 to 7 ms |
| A second set, 2 × 12: a link for each pair of lanes; one paced link to each peer | 100, 260; 82 to 106, 230 to 660 | 1.87; 1.95 | 6 to 12 ms |

So pipelining still wins where packets are dear, and a longer window gains nothing. The lanes were only 45 to 65% busy. At a tenth of the load the median was 24 ms.

**A wrong guess.** The kernel counted 37 TCP segments between peers for a purchase, so we built the paced link. It changed nothing. Those segments were the tunnel's own, of 1.4 KB each.
Fermata made 5.3 writes and 10 packets a purchase, but they held 43 KB. The tunnel's CPU, 0.9 of a core, and its delay follow the bytes.

## Uneven leads

With 3 lanes and 18 shards, one node led four shards and another two, and two lanes of the 18 led none. The control group had taken a shard's place, and each set of three nodes had got four shards of one lane number and two of another.
We then counted, over 102 layouts whose shards divide evenly among the lanes, those in which some lane leads more than its share.

| | Uneven layouts |
| --- | --- |
| Before | 15 |
| Deal the shards lane by lane, alone | 31 |
| Count the control group as half a shard, alone | 4 |
| **Both** | 0 |

Where shards do not divide evenly, the control group still counts as a whole one, so that its leader is among those that lead fewer.

## The third set

d37a7d43, with even leads, on 3 lanes and 18 shards. No node lost over 4% of its time. One warm cluster switched two things every 15 s, in this order. All 629,417 purchases were checked, and none was refused.

| Compression | Entries pass a slow sync | p50 of three reports, in ms | Segments a second, on the mean node |
| --- | --- | --- | --- |
| off | off | 79, 76, 69 | 80,000 |
| on | off | 68, 73, 67 | 64,000 |
| off | off | 74, 92, 117 | 76,000 |
| on | off | 106, 88, 84 | 59,000 |
| on | on | 84, 80, 79 | 62,000 |

**Compression saves a fifth of the segments, and no wait that we could see.** So the guess that the delay follows the bytes was at best partly right. The machines were 65 to 85% busy either way.
It stays, since it costs 1.5 ns a byte, and clouds charge for bytes between zones.

Then one node was killed at the peak. The p99 was 3 to 5 s for 15 s, and after that 0.3 to 1 s, with up to a third refused. Five machines do not carry this load.
**That run has no verdict.** Our script failed to write the fault into the history, and we gave the machines back before we read its output. So the checker reported all 336 repeated calls as violations.
The two workflows that we saw of those were started in the two seconds before the kill, when a keyed repeat is allowed. We did not see the other 26.

## 300 cores

ddeeee6f on 75 machines, with 15 of 8 cores for the load, for 12 minutes. The manual of that time had the figures.

- **The hot leader's lane gives out, and not its network.** At 26,000 a second that lane had 75% of a core, or 29 µs a purchase, on a machine that lost 13%. RocksDB had half a core beside it. The machine handled 43,000 segments a second, fewer than many others.
  The earlier build stopped at 2,000 to 3,600 on such machines.
- **The hottest item no longer limits ordinary traffic.** At 20,000 a second its shard was in 10% of the slowest hundredth, and in 9% of all. Two of the 150 homes had 20%.
- **Beyond 30,000 the tail is tens of seconds.** We did not find out why. One node that lost 58% of its time handled an eighth of the others' traffic, leads and replicas moved, and four of the load machines lost over 40%.
  Some stubs were also not yet listening when that run began. Its check ran out of time.
- A profile of five nodes at the top rate has storage (17%), the transport (15%) and the lanes' own loop (13%) on top. With 150 peers a lane, batches are thin.

The shares of the load began 4 s apart in two runs, which is why their windows are short.

## The questions of the second attempt, written first

| Question | The smallest cluster that answers it |
| --- | --- |
| Why is the tail tens of seconds beyond 30,000 a second? Do half as many machines of twice the size, with thicker batches and fewer stragglers, reach 50,000? | 37 machines of 8 cores, and 16 for the load. Each rate has a history of its own, so that each can be checked |
| On that cluster at full load, what does the loss of the hottest leader cost, and that of a zone? Is one item's lane still the limit if it has a whole core? | The same |
| Do six machines keep the peak for five minutes? Are the promises kept when one loses power at the peak, which the third set left without a verdict? | Those six, and three of 8 cores |

## 37 machines of 8 cores

a8f493be, with 4 lanes each and 148 shards. All seven runs went through the checker: 7.75 million commits, and every promise held. [`tails.py`](experiments/scale/tails.py) says what the slowest hundredth has in common.

| A second | 75 of 4 cores: committed; p50, p99 in ms | 37 of 8 cores |
| --- | --- | --- |
| 20,000 | 20,000; 45, 114 | 20,000; 24, 59 |
| 40,000 | 34,900; 206, 39,000 | 40,300; 64, 195 |
| 50,000 | 39,100; 356, 26,000 | 49,400; 95, 1,771 |
| 30,000 for one item | 26,000; 3,100, 5,600 | 30,200; 97, 346 |

These are two sets of machines on two days, and this time every stub listened before the load began. So the layout is not the only cause of the gain.
At 50,000 a node's process used about 2.8 of its 8 cores, which is 2.1 ms a purchase, as on three nodes. The tunnels used 1.5 more.

**The tail is a lane that leads two shards.** At 50,000, three homes had half or more of the slowest hundredth, while items and buyers had their usual shares. A machine that loses much of its time to its host is set aside,
and each of its shards goes to a lane that has one already. That lane was 60% busy, and cannot take twice as much. Its starts then wait at the doors, past the second after which their approval is due.
We sampled every lane each second in a further run. One took a second shard at 850 s, went from 58 to 79% of a core, and had 99% of the slowest hundredth ten seconds later.

**Two wrong guesses.**

- That the concurrency limit collapses when the host takes the CPU, since lanes refused starts while they were 0 ms late. On that lane it stood at 227 to 438, from 128 at rest.
- That moves of replicas made the tail. Each new set of hot items changed the weights, and 55 replicas were copied in three runs. With [replicas placed by count alone](experiments/scale/replicas-by-count.patch) none moved for load,
  and the p99 was 16 s. But we had lost a machine by then, so four lanes led two shards from the start. That shows no gain and no loss, and the patch is not in the product.
  The lost machine's 12 replicas were rebuilt by themselves.

Not tried: two or three shards a lane, so that one more is half or a third as much again. It would thin the batches.

**One item.** The busiest lane had 82% of a core. In the last four seconds, half a minute into the rush, the wait fell to 46 and 148 ms. We think that the shard's weight had taken effect by then, but did not check.

**Faults at 30,000 a second,** in one run. The hottest item's leader was killed and started again: the p99 of those three seconds was 368 ms, and the longest wait 859 ms. Ten seconds later three homes on one node waited up to 3.7 s, while it copied a replica.
Then a zone of 12 was killed for 20 s: the p99 by three seconds was 0.8 to 7.9 s, the longest wait 23 s, and 1,721 starts were refused. Again it was the lanes with two shards.

It took 390 core-hours. About half of that was wasted: our script hung for seven minutes when it started stubs twice in a row, and the cluster stood idle between runs.

## Six machines for five minutes

d2ebb70d, on 2 lanes and 12 shards: 85 and 214 ms, with 24,865 refused and all 1,516,904 commits checked. The lanes were 54 to 70% busy, and one machine lost 27% of its time.
We then cut one machine's power at the peak, but lost the machines before we had judged the history. So that question still has no verdict.
