# Preferred zones

**The view has a set of preferred zones. Leads, workflows and proxies for positions keep to them, and replicas stay where they are.**

With two zones 10 ms apart and a third at 80 ms, 76% of purchases met a far leader. The median was 181 ms, and 44 when the far nodes were set aside by accident.

| Option | Verdict |
| --- | --- |
| Infer it from round trips | The nodes cannot see where clients and services are, and a guess can flap. |
| A flag on each node | A change would take a restart of all. |
| An ordered list, like CockroachDB's lease preferences | Two near zones could not share the work. |
| **A set, changed by a stamped request** | Chosen. It cannot name a second choice: if all preferred zones are down, the leads spread over the rest. |

The balancer alone was not enough. A node that is down keeps its leads in the view, and an election favours the lower name, wherever that is. So a leader outside the zones
also offers its lead to a voter inside while the preferred one is away.

## The scenario

`bench regions` has round trips of 20 and 80 ms, a fifth of jitter, and loses one packet in 1,000. This kernel has no netem, so the delay comes from a TCP proxy, which cannot lose anything.
The firewall drops packets on their way to it, so that the nodes see real retransmissions. Those are mended at loopback's speed, so the proxy also holds the same share of chunks for a round trip.
Congestion windows are still those of loopback.

The first run, at 40 a second on three shared cores: a median of 216 ms without a preference, and 79 with it. While a near region was silent it was 252, and the worst wait 1.2 s. Every promise held.
Its p99.9 with the preference was 990 ms, because the last purchases of that phase ran into the outage. There is now a pause between the phases.

The far nodes have never run the user's programs when they first lead. What that costs at a peak was not measured.
