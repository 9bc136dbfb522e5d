# Six machines, and 300 cores

## The questions, written before any machine was borrowed

One machine cannot answer these, since its packets are nearly free, and 32 cores cannot hold both such a cluster and its load.

| Question | The smallest cluster that answers it |
| --- | --- |
| Do six machines of 4 cores carry Tidewell's peak with a p99 within 50 ms, also with one dead? If not, what is the limit? | Those six, and three of 8 cores for load and stubs |
| Does pipelining the log still win where packets are dear? | The same, with c80dc072 and this build in turn |
| Do 300 cores carry 50,000 purchases a second within 100 ms? Does the hot leader's lane or its network give out? | 75 machines of 4 cores, and about 20 for the load. Only once the hot item's holds are combined |
| Added after the first run: does one paced link to each peer, in place of one for each pair of lanes, shorten the wait? | The first nine machines. One warm cluster switches between the two |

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
