# Three hundred nodes

The results are in [earlier-scale-runs.md](earlier-scale-runs.md). This is what went wrong on the way to them.

## The rig came first

One stubs process cannot take 60,000 calls a second from 300 nodes, so there are twelve, and each node's name for the
stubs leads to one of them. They then need one clock, since an approval is due at a time that is written in the
order's id. Setting it once seemed unsafe, as 20 ppm is 6 ms in five minutes. `ClockSync` reads again every 5 s, and moves the
clock only as far as the reading proves it wrong. Checking the churn, 9.6 GB of history, took 80 s on 8 cores.

## A median of 33 ms at any load

The first cluster of 27 gave the same median at 100 and at 1,000 purchases a second. That smells of a timer.

| Guess | What we saw |
| --- | --- |
| Nagle, or BBR's pacing | `TCP_NODELAY` was set, and the sockets' pacing rates were gigabits. |
| A slow fsync | 0.9 ms. |
| The compilers take the lane's core | Partly. They used 20 to 60% of a core for a minute, and the median was 19 ms afterwards. Lowering their priority by then changed nothing that we could see. |

The rest is the network: a dozen hops, each through tunnels that cost the machine more than Fermata does.

## The collector ended the first scaling run

Three nodes gave up at 880 a second with their lanes 53% busy. G1's pauses had gone from 20 ms to as much as 148 ms while the heap
grew, and touching fresh memory costs 4.6 ms a megabyte on these machines. We think that each feeds the other. With ZGC and a
heap touched at the start, the same nodes committed 1,729 a second. That build had other savings too, so not all of the gain is the collector's.

| Three nodes: p99 in ms at | 300 a second | 520 | 680 | 880 |
| --- | --- | --- | --- | --- |
| G1, a heap that grows (`0d92e19`) | 63 | 115 | 207 | 570 |
| ZGC, 2 GB touched (`58aff74`) | 45 | 74 | 96 | 139 |

Touching the heap is not the default, since it makes every restart seconds longer.

## Pings that grew with the load, and with the cluster

- **Confirmations.** Letting them overlap freely had saved 0.3 ms in [virtual time](positions.md), where packets are free. On 27
  machines the control leader handled 76,000 TCP segments a second for 1,100 positions. With at most two pings out it was 57,000.
  That is less than we hoped for, but it levels off: five times the load on 300 nodes made its lane 48% busy, up from 34%.
- **Liveness.** "Only nodes that somebody asks about are pinged" sounds bounded. But every gateway has a long poll at every
  leader, and each request caused three pings even if it was answered at once. On paper that was 256,000 packets a second
  at the peak. Now a node that owes answers is pinged only once it is silent, and one that owes only long polls after 450 ms.
  In the simulation an idle control leader of 300 went from 5,252 packets a second to 2,456. The price: a long poll notices
  a death after 650 ms and not 350, which is about when the election ends.

## One zone led everything

Printing the charter for 300 nodes, to choose victims, showed all 65 leaders in the first zone. With more nodes than replicas, every
candidate leads nothing, and every tie fell the same way. The tests had asked only that *nodes* be even. Ties now go to the zone that leads least.

## What was still wrong

[Failover](failover.md) tells what became of the first three.

- **Partial reachability.** We had assumed that a node is up or down for everyone, give or take a moment. This network
  leaves holes for a minute, and even a deliberate cut spreads over seconds: a third of the homes lost the control leader 2.2 s
  before the last did, and waited that much longer. Our first guess at the stalls was the new pings or the retiring of idle links. ICMP
  probes from 15 nodes then lost the same machines that their monitor listed. There are two remedies. A leader could hand over when many
  seek it in vain, but one sick asker must not be able to move a lead. Or a replica could relay for whoever cannot reach its leader, which also
  helps workers. We would build the second. The simulation cuts links one by one too, but demands progress only after healing.
- **An election that did not happen** for 12 s, once in the six times that the second run froze a leader. Followers have no link to each other
  until they need one, and hundreds of gateways dial them at the same moment. Two tries with such cold links elected within 1.2 s, so that is not
  shown to be the cause. The follower whose log we read had said nothing; a group that stays leaderless should say why.
- **A zone that returns is filled through its first node.** After the healing, one node was a replica of the control group and of at
  least eight shards, until later moves evened that out. The planner should let the others arrive first.
- **Thin batches.** 300 nodes need 12.8 ms of CPU for a purchase that three do in 1.9.

Not in the results are two warm-ups of the scaling clusters, and one run that was stopped after a
minute, unchecked, to change the collector.
