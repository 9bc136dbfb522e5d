# Scaling out

**Problem.** Three times the nodes should carry 2.2 times the purchases within 50 ms, and carried 1.7 and 1.9 times.
[earlier-scale-runs.md](earlier-scale-runs.md) has where that ended. Packets here are those that the machines' network interfaces sent, acknowledgements included.

## What grows

A shard has one entry in flight, so its replication follows the round trip and not the load. What grows is everything else. Among three
nodes that shares a write with replication, and a third of it stays at home. Among 27, each message is a packet of its own:

| Messages of one purchase, counted from the code | |
| --- | --- |
| Between a gateway and the home: the start, the wait and the approval | 6 |
| Checking the stock, and that leader's pings | 2 + 4 |
| Preparing on two shards | 4 |
| A position, with two witnesses | 6 |
| Settling | 4 |

At about 200 purchases a second for each node, 27 nodes sent 29 packets a purchase. Three nodes, at 370 each, sent 10.

## What each remedy gave

One cluster of 27 nodes switched between the settings every 5 s ([the patch](experiments/scale/knobs.patch)), with clients that went to the homes
directly. Only the packets can be told apart: each p99 rests on 10 to 15 s, on machines that were losing time to their hosts.

| At 5,500 a second | Packets a purchase | p50 / p99 ms | Verdict |
| --- | --- | --- | --- |
| None | 28.9 | 18.4 / 76 | |
| Requests for positions 6 ms apart | 27.2 | 18.7 / 89 | Kept, but without the timer: an early position waits for the request that is out. |
| Settles and their answers wait 11 ms for a packet to ride with | 26.9 | 18.1 / 65 | Kept, on busy nodes only. A read that meets such a hold waits that much longer. |
| An entry serves as a ping, and checks wait for one | 26.8 | 17.9 / 68 | The first half was kept. |
| All three | 23.3 | 16.6 / 61 | At 8,000 a second, 18.3 packets in place of 24.1. |
| And starts and parks wait in the log too | 22.4 | 17.5 / 73 | Not kept. |

- **Clients that go to the home** (`--direct`) saved 5.4 packets of 26.9 at 5,900 a second. They hash the id as the cluster does, and read the leaders
  from `/v1/cluster`. A header that names the home would have shown our addresses to every outside service. Only the load tools do this so far.
- **Shards share sets of three nodes,** since the charter now places them before the control group. Later moves do not keep to the sets. It was not measured apart.
- **The control leader** is no longer a worker, and leads no shard where some nodes must lead fewer anyway. Our first rule for that left it idle on three
  nodes too, and gave another node two shards of three. The ratio looked fine for a moment.
- **Shorter rests** where a lane has more than two cores. One lane on four cores did better without [resting](waking-less.md): at 2,200 a second
  on three nodes, p50 / p99 was 27 / 64 ms with turns of 1 ms, 20 / 44 with 0.4 ms, and 15 / 40 with none. On 27 it was 20 / 74, 16 / 50 and 15 / 54, for a tenth more packets.
- **Not built:** feeding one follower late. A commit would then wait for a chosen follower, and not for the faster of two.

## All together they gained little

The builds before (`304630d`) and after (`bae45b7`) then ran on the same, slower machines, with clients that asked any node. At 4,900 a second 27 nodes
sent 29.5 and 29.4 packets a purchase, and their curves lay within each other's noise. Our guess is that the shorter rests spent what the rest had saved.

What did move the ratios was the **set-up**: four cores for one lane, and one shard a node. With that the *old* build gave 2.7 and 1.7, and the new one 2.4
and 2.0. Over both triplings that is 4.5 and 4.9, where it had been 3.2. On two cores a lane waited for a core for a quarter of the time, behind
the network's tunnels, and no step was within 100 ms on 3 or 9 nodes. On four it waited for 5%.

The control leader's lane was 33% busy at the peak before it was spared, on 120 nodes, and 33% after, on 48. There it still followed four shards and was a gateway.

## The tail is the worst machine

Each of 27 nodes takes part in a tenth of all purchases, so the p99 is that of the slowest. At 5,500 a second it was 71 ms while two machines were losing
178 and 117% of a core to their hosts: their own workflows had a p99 of 130 and 81 ms, and the best nodes' 53. With those two replaced,
the cluster did 8,000 a second in 38 ms. The hottest item's leader was never the limit. Its lane was as busy as the others, within what their processors differed.

Nothing moves a lead off a node that is slow but alive. That is the next thing to build.

## The 832 purchases

After a zone's return, 832 purchases had waited 5 to 21 s. The record of that run was enough to find out why.

| What the record showed | So |
| --- | --- |
| They were half of the purchases of shards 0 and 56 | Those two homes shared one worker, which took half of their workflows. |
| No purchase waited over 3.3 s for its first call | That worker's calls arrived. |
| They were submitted over 12 s, and all ended within 0.3 s | Their answers were held up in one place. |
| 832 purchases make 9,984 calls | A connection takes 10,000, and only then is another opened. |

So one connection carried calls out and nothing back. During a cut TCP waits ever longer before it sends again. We had made *our* end give up after 10 s, but
it had nothing unacknowledged, and the *service's* end was the one that waited. We have no trace of that last step. A connection that owes answers is now pinged after half a second of silence,
gets no more calls after 1.5 s, and is closed after 10 s. `OddServicesTest` has such a connection. The price is that a service which stands still for 10 s loses its once calls.
In two later returns, on 27 and 48 nodes, nothing waited over 1.6 s. We do not know whether a connection went deaf in those.
