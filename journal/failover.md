# Broken links, lost leaders and cold nodes

[Three hundred nodes](three-hundred-nodes.md) left four things wrong: waits of 81 s behind a broken link, an election that took
12 s, deaths that cost 2 to 3 s, and a control leader at its limit. [earlier-scale-runs.md](earlier-scale-runs.md) has the results at size.
Unless it says otherwise, a figure here is from one checked run on three virtual machines of 4 cores.

## A broken link

| Option | Verdict |
| --- | --- |
| A leader hands over when many seek it in vain | Rejected on paper: one sick asker moves a lead, and the next leader may have a hole too. |
| A replica relays requests to its leader | Our plan until we listed what it misses: wakes, pings, and the votes of two followers. |
| A worker gives up what it cannot finish | Not needed with the next. |
| **Relay any packet, beneath the router and the replicas** | Chosen (`RelayNetwork`). Nothing above it changes, and a hole moves no lead. |

The hard part is knowing that a link is broken without paying for it while it is not. Only packets that are answered at once
count: pings, seeks and replication. After 200 ms of silence a lane sends a scout directly, and a tick later through two others.
Hearing a node does not show that it hears us, so only a direct scout's echo ends a detour. The other end answers by the way
that a packet came, except for half a second after it has proved the link. Without that, two busy nodes would put each other back
on the detour for ever.

| A link is cut for 20 s, at 700 purchases a second | Worst wait | Refused | p50 while it is cut |
| --- | --- | --- | --- |
| Before (`9b18f01`) | 26.0 s | 575 | Over 7,000 piled up |
| With detours | 0.38 s | 0 | 39 to 47 ms, from 28 |
| With detours, cut one way | 0.38 s | 0 | 28 to 32 ms |

No call was repeated. The simulation now has holes that never heal. They found that a node behind a hole has an old view, and so may
not know the only possible relay. The fix, to take any node that is heard from, let a lane pick its own node, which the
independent check saw in the logs ([bugs](bugs.md)).

## The election that did not happen

We suspected MicroRaft of keeping a stale pre-vote after a false alarm, and it does not. So we measured, in virtual time, how long three
replicas take to replace a frozen leader (`FailoverTest`, 1,000 seeds; p50 / p99 / worst in ms).

| Besides the freeze | Before | After |
| --- | --- | --- |
| Nothing | 620 / 680 / 685 | The same |
| One follower lags | 633 / 684 / 688 | The same |
| Both have suspected the leader before | 627 / 681 / 684 | The same |
| One hears it for 300 ms more | 887 / 952 / 957 | The same |
| Syncs take 100 ms | 922 / 1,207 / 1,273 | 917 / 1,199 / 1,245 |
| The followers are 100 ms apart | 2,169 / 2,363 / 2,475 | 1,521 / 1,575 / 1,744 |
| Their link opens after 5 s | 5,198 / 5,585 / 5,688 | 5,029 / 5,077 / 5,085 |
| A fifth of all messages is lost | 844 / 4,402 / **11,524** | 766 / 1,786 / 4,527 |

Only the link between the followers gives long waits. A request for a vote was sent once, so each loss cost a round, and rounds double. A
candidate now repeats it every 75 ms, a voter may give its vote again to the same start, and a late pre-vote counts in the next round.
Followers also try their way to each other every 5 s, and a dead link gets a detour, which this table does not include. **That a bad link
caused the 12 s is likely, and not proved.** A replica that has had no leader for 3 s now logs whose vote it lacks.

## A death

With an approval after 1 s, the slowest purchases were those whose calls the dead leader had been sending, as those waited for 1.8 s of
silence. But its successor knows that a majority has missed it already, and now allows it only 300 ms more. The price is that a leader which
stands still for a second can lose its once calls.

| The second after a silent death, at 1,000 a second | p99 in ms |
| --- | --- |
| Before, three deaths | 1,363; 1,315; 1,297 |
| After, the first death in a cluster's life, two runs | 1,253; 1,316 |
| After, the second | 884; 974 |

So it helps only once the code for a failover has run before. `bench death-at-peak`, with seven deaths at 1,500 a second, gave
1.37 s and a worst wait of 2.10 s (`440b48c`; before, with ten: 2.15 and 4.68 s). **Our aim of 1 s is missed.** The election takes 0.62 s,
and the driver gives a silent gateway 0.8 s. We left the timeout at 600 ms, as slack against pauses.

A follower that takes diffs has never run the shard's code. On 24 machines, a successor that led nothing served 1.3 s after the cut.
A lane now applies its first 5,000 entries itself. **No gain has been shown:** the worst wait was 2.0 s without that, and 1.9 s with it
on 120 machines.

## The ninth death

In `bench death-at-peak` at 2,000 a second, the first seven deaths cost under 2 s each, and some later one 4 to 10 s. **We blamed cold JVMs
and a busy machine, and both were wrong.** A record of each thread's CPU showed RocksDB and the collector at work on the node that had last
returned, and a profile showed it copying whole shards. The 8 MB of log that a group kept had lasted for less than its 8 s of absence. A copy
takes as long as the state is large, so after 300,000 purchases it was not done when the next node died, and the group had no majority until
it was. With a day's journals, every restart would have meant minutes without a spare replica.

| Option | Verdict |
| --- | --- |
| Always keep minutes of log | Rejected on paper: every compaction would write it again, also while nothing is wrong. |
| Copy only what has changed | Not built. The shards share RocksDB's files, and deletions would need a history of their own. |
| **Keep the log while a member is away**, for up to two minutes | Chosen. The leader names the index in every append, since a follower may lead next. |

The first version trimmed right up to what the absent member held, and that still led to a copy: after a restart a replica knows less to be committed
than it holds. The 8 MB are now a margin below that. The price is disk, up to 2 GB a group, and that applying a purchase costs more than copying it.

| Three nodes on 12 cores of a busy machine, one run each | Deaths | The affected: p99, worst | Refused |
| --- | --- | --- | --- |
| Before (`304630d`) | 10 | 11.3 s, 19.5 s | 15,863 |
| With the log kept (`29e2734`) | 10 | 2.06 s, 3.25 s | 4,304 |
| Later, with less else running | 4 | 1.31 s, 1.55 s | 0 |
| The same, compiled without pruning branches that were never taken | 4 | 1.39 s, 1.67 s | 501 |

[docs/scenarios.md](../docs/scenarios.md) has the final runs.

## A return

| When the first lead goes back to a restarted node, at 1,000 a second | Worst second's p99, or worst wait |
| --- | --- |
| After 5 s, and further ones 3 s apart | p99 of 6.2, 1.9 and 2.6 s |
| After 15 s, and 10 s apart | Waits of 4.8 and 3.2 s |
| The same, and it first runs a growing share of the shard's workflows (`Apprentice`) | p99 of 0.60 and 0.53 s |

Waiting longer did nothing, since a JVM does not warm code that it does not run. We also misread a CPU meter, and looked in thread dumps
for a lane that was blocked. It was only slow. **Still open:** clients send a restarted node its full share as soon as its port opens,
and that second's p99 was 0.4 to 2.9 s.

A zone that came back after two minutes showed something else. Its nodes sent calls into connections that TCP had not yet given up, and
those arrived up to 65 s late, or so we read it. Such a connection is now closed after 10 s. On 120 machines, 832 purchases still waited
5 to 21 s after a zone's return, nearly all of two homes. [That cause was found later](scaling-out.md#the-832-purchases). The planner now waits 3 s after each arrival, and
the zone's 40 nodes ended with one or two replicas each.

## The control leader

It handled every packet of a position's two round trips. Now the asker polls enough followers for their terms while it asks the
leader. If a majority is found in the leader's term after the request began, no later leader had been elected before it. That is one round
trip, and two packets at the leader. On three nodes an asker's own replica is witness enough. A silent witness costs 20 ms once, and then the leader
confirms itself as before. With five replicas there are more packets in all: six for each request, where the leader's pings used to be shared.

We expected a lane about 18% busy at the peak, and measured **33%**, on 120 nodes. There it is also a gateway and a worker, and other nodes that led
nothing were 13 to 24% busy. That is not comparable with the 29 to 34% on 300, so the saving is not shown, and the limit of 30% is not met.
The leaderless counter was then [built as an experiment](positions.md#the-leaderless-counter-built-and-compared). In virtual time it removes the stall,
but not the load.
