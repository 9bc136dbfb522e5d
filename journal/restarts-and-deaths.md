# Restarts, deaths and cold starts

**Most of the harm came from where leads went, and from when a node said that it was ready. Detection and the election were already near their floors. A cold start at 60% of the limit still refuses work, because of the compiler. Two better warm-ups were built, and both lost.**

## The problem

At 60% of capacity, on nodes of two cores, the documented rolling restart refused up to 52% of the starts, one survivor took all of a dead node's shards, and a cold cluster refused work for 38 s.
`bench silent-death`, `rolling-restart` and `cold-start` now measure the three, with every result checked.

Unless a table says otherwise, a figure here is one run on a busy 32-core machine, of which the nodes had eight or nine cores and the driver one or two.

## Results

Three nodes on 12 cores of a 32-core AMD EPYC machine, with 8 shards and default flags, at 2,700 purchases a second. That is 60% of the manual's limit; we did not search for these builds' own. The two scenarios ran at once, on the machine's two halves.
"After" is `f7bed33b`, and "before" is the same with this page's changes reverted. They ran alternately. The machine's cores waited 3, 2 and 21 s for their host in the runs before, and 3, 3 and **156** s in those after.

| p99 in ms, unless stated | Target | Before | After |
| --- | --- | --- | --- |
| **A silent death.** Calm | | 23; 18; 22 | 45; 21; not seen |
| Needs a lost shard, in the first 500 ms | 500 | 357; 353; 366 | 431; 423; about 480 |
| Needs none, in that time | 100 | 115; 171; 248 | 179; 226; not seen |
| Later, while the node is away | 100 | 79; 104; 70 | 62; 65; not seen |
| Its client or service was talking to that node | 500 | 868; 872; 901 | 933; 980; not seen |
| The most shards on one survivor | 4 | 5; 5; 5 | 4; 4; not seen |
| While it returns: until ready before, until settled after | 100 | 97; 90; 119 | 84; 77; **3,246** |
| Refused | 0 | 0; 0; 0 | 0; 0; not seen |
| **A cold start.** Ready after, s | 20 | 16.1; 17.0; 17.1 | 17.9; 17.1; 23.6 |
| Refused | 0 | 6,493; 9,159; 7,796 | 3,524; 2,525; **16,324** |
| From 10 to 20 s after "ready" | 50 | 2,460; 2,033; 527 | 336; 838; 1,830 |

The last run's death was cut off by our time limit while it printed, so most of its figures, and its checker's verdict, were not seen. The checker passed the other eleven.

**The first half second after a death has become slower, by about 70 ms, and we do not know why.** The new leaders were in place as soon as before: after 208 to 276 ms, against 194 to 257. One guess is that both survivors now run a failover's code for the first time, where only one did.
Another is the second handover, after a longer log has won. Purchases that need no lost shard are slowed too, in both builds, which points to the lanes: the backlog of 250 ms arrives at once on six lanes in place of nine.

**A rolling restart** has run only once, on eight cores of a busy machine, at 800 a second with six shards. It took 124 s, refused nothing, repeated no call, and had a p99 of 82 ms. The second in which a node stopped had 332 to 505.

We took those seconds for the handovers, which in fact cost 60 to 120 ms. The long waits began with the node's last log line, and all ended 330 ms later. The JVM waits up to 300 ms for threads in native code before it exits, and the clients' connections stay open and silent meanwhile.
A node now closes them first. On an idle node they ended 328 and 320 ms after that line before, and just ahead of the line afterwards.

**What stands in the way of a cold start** is the optimizing compiler. It needs about 30 s of CPU on each node, and can begin on the real paths only when the real load does. Three nodes thus need 90 core-seconds, which is 7.5 s if all 12 cores did nothing else. The waits did end about ten seconds after "ready".
For that time the lanes run profiling code, and serve less than is offered. So the target needs a warm-up that really compiles those paths, or a JDK that caches machine code.

## Where a failover's time goes

Three nodes, six shards and 800 purchases a second. The leader of two shards and of the control group was frozen, and it was the first death in that cluster's life. The times come from log lines that were added for the run.

| Phase | Ended after, ms | Took | Floor | What sets the floor |
| --- | --- | --- | --- | --- |
| The first follower suspects the leader | 136 | 136 | 175 to 200 for both | 50 ms of quiet, 125 ms for a ping, and a tick of 25 |
| The second one does | 193 | 57 | | A vote needs both |
| The election | 207 to 213 | 14 to 20 | About 3 | Two round trips and two syncs |
| The term's first entry, and the entries that no diff had covered | 209 to 216 | 2 to 3 | About 1.5 | One round trip and a sync |
| The shard's leader is built and opened | 217 to 223 | 7 to 8 | Not counted | |
| The first purchases that waited have their acks | About 275 | 50 to 60 | About 4 | One calm commit. We did not divide this phase |
| The last purchases whose client or service had been talking to the dead node | 879 | | 800 | The client's own patience |

So the cluster needs 280 ms, of which 70% is the detector's deliberate wait. We left that alone: it already stretches by itself after a late answer, and halving it would gain 90 ms at the price of false elections on a busy machine.

**The longest waits are not the cluster's.** A long poll or a posted answer that has gone to a frozen node ends only when its sender gives up. The benchmark's clients and services give a node 700 to 800 ms, and the Java client gives it up to 1.5 s.
No change in a node can bring those purchases under 500 ms. We did not shorten the benchmark's patience, since that would be a gain of the benchmark. The scenario judges them apart, and that target is missed.
What would help users is a client that sends a request to a second node once a probe is 200 ms late. Every request is safe to repeat. It needs probes every 100 ms, which 300 nodes with many clients may not bear. It was not built.

A handover back to a node that had been restarted stopped its shard for 35 to 38 ms: 18 to 22 for the election, which is cold code there, and 13 to 15 to open the leader.

## Named successors

| Option | Verdict |
| --- | --- |
| Let the control leader move the preferred leaders when a node is down | Rejected on paper. It hears of a death after 2.5 s, and each shard would then fail over twice. |
| A successor for each group, stored in the view | Not needed. It would be one more stored field that can be out of date. |
| **A function of the view** (`Successors`) | Chosen. It evens out nodes first, and then lanes. |

Why did one survivor take everything? A follower refuses a pre-vote while it still trusts the leader, and the detector is one for the whole node. So the node that noticed first was refused in every group, and the node that noticed last won them all.
Now the other voters put off their first request by 75 ms, and a voter that refused a request answers it again when it gives up on the leader itself. Both only delay or repeat a message, so safety does not depend on them.
A successor with a shorter log loses at once, and the winner then hands over. A stopping node uses the same names.

**That had a bug.** The successor also won every tie between two candidates. A simulated run then had two voters that disagreed on the successor, and each gave way to the other for ever. No answer was wrong, but the group had no leader.
We had considered that case, and had wrongly assumed that a fresh campaign ends before the rival's next request arrives. The name now breaks ties only for the first 150 ms, and node names do after that. `FailoverTest` has the case, which failed before.

## Ready and settled

A node was ready when its log had arrived. Now it must also have applied what it missed, which it does at once, where it used to wait up to 3 s for a diff that could not come. Until then the view shows it as warming, so it is neither set aside as slow nor given workflows.

That is not enough for a rolling restart. In a run that went on at "ready", the second node handed three leads to the first, 0.1 s after that one's warm-up had ended, and each second's p99 was 943 to 1,670 ms for seven seconds.

| Option | Verdict |
| --- | --- |
| Keep a node unready until it has led for a while | Rejected. Clients would keep away from it, so its gateway would stay cold, and no node would be ready beside a dead one. |
| A stopping node waits for its peers | Rejected. A stop of all nodes would wait too, and so would the stop of a broken one. A drain of a machine in Kubernetes therefore still goes by readiness alone. |
| A survey of all replicas for each probe | Rejected. The route needs no token, and would cost hundreds of packets. |
| **A judgement from the view and the heartbeats' list of acting leaders** (`Settling`) | Chosen. Any node can answer for the whole cluster, at no cost. |

## Cold starts

After a start of all nodes, the first one up won all seven groups, and the slow start kept them there for 8 to 13 s after "ready". The waits were 4 s meanwhile, and 820 starts were refused. They fell to under 0.5 s as the leads left.
A slow start protects clients only if the leader is warmer than the node that it waits for. So a replica that has itself just started hands over at once.

We expected the warm-up to be the next cause, since it reaches neither the gateway, nor the transport, nor RocksDB. One node on three cores was killed and started, and got its load as soon as it was ready:

| Warm-up | Purchases a second | Ready after, s | The first 10 s: p50, p99 in ms | The next 10 s: p99 |
| --- | --- | --- | --- | --- |
| **Three nodes in memory, as it is** | 600 | 12.3 | 26, 95 | 24 |
| [Three real nodes in the same process](experiments/failover/practice-cluster.patch), with real sockets, RocksDB and HTTP, and freezes | 600 | 17.3 | 63, 858 | 53 |
| **As it is** | 800 | 14.3 | 42, 249 | Under 30 |
| [The same, and then 2,500 more bookings of eight calls](experiments/failover/longer-warm-up.patch) | 800 | 21.7 | 41, 172 | Under 30 |

**Wrong guess.** The real nodes got through only 800 bookings in 15 s, and the first real seconds were then worse. We suppose that they leave the optimizer a long queue, with profiles of another program, but did not measure that.
They would also need ports, a scratch folder and certificates of their own. The longer script bought almost nothing for its 7 s. Each is a single run on a busy machine, so the first may deserve another try with four quiet cores.

## Setting aside for steal

On 300 machines, nodes were set aside 154 times in five minutes for time that their hosts took, and the leads went to machines that led a shard already. The rule was that most machines must have time to spare, and 234 of them held nothing.
Now the successors themselves must have it. That has a unit test, and has not run on many machines.

## Not built

- **Diffs for an absent member.** A returning node still applies what it missed on its lanes. It has no work then, and applying warms the code that it will need as a leader.
- **Replaying in slices after a kill.** The replay still keeps a lane silent, for 1 to 4 s in these runs. A clean stop now flushes, which leaves it almost nothing to replay.

## A rolling restart on 12 cores

`./fermata bench rolling-restart --variant given --rate 2700 --warm-up 25 --duration 3 --loops 4 --server-cores 0-11 --driver-cores 12-31` ran three times on a4733c413, on an idle machine. **It met its target each time:** nothing was refused, and the p99 was 90, 80 and 85 ms, against 150. Every promise held.
A copy that never [pins its lanes](pinned-lanes.md) ran in between, with 94, 80 and 87 ms. The cores waited 1.1 to 4.8 s for their host. The rate is 60% of 4,500 a second, and this build's own limit is about 4,000 to 4,500.

## Clients that leave sooner, and what the bystanders wait for

**The Java client now leaves a silent node after 250 to 300 ms.** We had feared that this needs a probe every 100 ms. It does not: a busy client hears from a node all the time, so it pings only once the responses have stopped, and rests when the ping is answered.
An idle client sends one ping after each use. A ping may take twice as long as the slowest recent one, so a distant or slow node is not left by mistake. Only a request's first try is given up in this way, so a slow link cannot starve it.

The benchmark's driver is not that client. `silent-death --variant given,prompt` gives it and the stubs a like rule, with 300 to 400 ms. **That changes the benchmark, so its figures show what such a client gets, and no gain of the nodes.** The Java client itself has a test, and was not timed on real nodes.

We had guessed that bystanders wait because a failover's code runs for the first time. [Deaths.java](experiments/failover/Deaths.java) froze one of three nodes on 12 cores, at 2,700 purchases a second, with prompt clients, and with a compiler that prunes no branch.
**Not one method was deoptimized, and the bystanders still waited 200 ms.** It is one run, whose results were not checked. Two deaths at 1,500 a second on nine cores looked the same, with 137 and 143 ms.

| Due after the freeze, ms | 0 | 100 | 200 | 300 | 400 | 500 | 600 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| p99 of those that need a lost shard | 444 | 332 | 283 | 155 | 79 | 71 | 57 |
| p99 of those that need none | 26 | 64 | 201 | 183 | 70 | 73 | 66 |
| CPU of one survivor's three lanes in those 100 ms, in ms | 110 | 130 | 240 | 240 | 270 | 320 | 280 |

So they are unharmed while the node is silent, and wait once the new leaders are in place. Two survivors then have 90% of their limit to serve, and get 250 ms of everybody else's work at once. Their lanes stay nearly full for over a second.
**That queue is what stands in the way of 100 ms.** Two designs would shorten it, and neither was built:

- Notice sooner. The backlog grows with the 180 to 200 ms of silence, but a shorter timeout brings false elections on a busy machine.
- Serve the backlog behind fresh work, since those purchases have 500 ms. A lane's scheduler sees only a part of it. Prepares that were stranded and requests that clients repeat arrive through the same sockets as everything else.

## A node that stays slow

On [300 machines](where-the-time-goes.md#what-to-change-in-order), a slow node's leads stayed on followers that led other shards, while 234 machines held nothing.

| Option | Verdict |
| --- | --- |
| Give each shard followers that lead nothing | Rejected before: [a successor that has never led is cold](many-nodes.md#a-new-leader-that-had-never-led). |
| Move the replicas as soon as a node is set aside | Rejected on paper. Most such spells are over in seconds, and a move copies three shards. |
| **Move them once it has been aside for `--rebuild-after`,** if some node is empty | Chosen. It is the rule for a dead node. The lead follows through the usual slow start. |

For the first 20 s and the copy, the lead is still on a busy follower. The planner's part is tested in `PlacementTest`, with up to 300 nodes. It has not run on real machines.

## A restarting node took its neighbours' cores

**The rolling restart had stopped meeting its target, and neither suspect was the cause.** We had blamed [the practice](cold-starts.md#what-it-may-cost-a-rolling-restart) or the pacing of starts for busy shards, and switched each off.
Each figure is one node's turn of `bench rolling-restart --variant given --rate 2700 --warm-up 14 --loops 2`. Two clusters ran at once on a 32-core AMD EPYC machine, each with 12 cores and 4 for its driver. The rows ran alternately.

| p99 in ms, and refused | With the practice | Without it | The cores' wait for their host, s |
| --- | --- | --- | --- |
| Admission as it was | 649, 1,089; 656, 394; 496, 1,076 | 1,275, 2,808; 1,257, 2,868; 828, 2,363 | 7; 5; 1 |
| No shard ever counts as busy | 569, 835; 1,198, 4,360; 756, 557 | 823, 1,242; 1,284, 5,145; 1,121, 2,564 | 2; 34; 1 |

With the practice, no shard was called busy at all. Without it the restart was worse, both when the node left and when its leads returned.

[threads.py](experiments/failover/threads.py) then showed what each kind of thread used, and how long it waited for a core. These are typical of the seven seconds in which the node caught up:

| In cores | Used | Waited |
| --- | --- | --- |
| The restarted node's compilers | 2.5 | 1.2 |
| Its lanes, which apply what it missed | 2.2 | 0.7 |
| Its script and its practice | 1.5 | 0.4 |
| Its collector, its log and the rest | 0.5 to 1.3 | 0.6 |
| **One lane of a survivor that leads two shards** | **0.5 to 0.65** | **0.3 to 0.45** |

Such a lane needs 0.85 to 0.9 of a core. So the newcomer took over seven of twelve cores, where its share is four, just when the others carried its load. Their pinning could not help: the newcomer ran on their cores too, and they gave up.
The earlier 90, 80 and 85 ms came from a machine whose other 20 cores served only the driver, with a warm-up of one thread. We did not run that build again, so we cannot say how much of the change was the machine's.

| Option | Verdict |
| --- | --- |
| No practice beside warm peers | Lost, as the table shows. |
| Compilers at the lowest priority | Rejected on paper. An unprivileged process cannot raise a priority again, and a cold node under load would then never get its code compiled. |
| Always keep a warming node to its share | Rejected on paper. Nodes that start together would have to agree on their cores, and a cold start has nobody to protect. |
| Keep it to its share once a neighbour has pinned its lanes | Built, and had a race. See below. |
| **Keep it to its share once a neighbour is busy** (`WarmupCores`) | Chosen. A busy node holds a lock in the folder that the machine's nodes share. The newcomer takes cores that no lane is pinned to. |

The survivors' lanes then waited for nothing. The price is the newcomer's time: its warm-up takes 21 to 27 s beside a load, where it took 15 to 17. A node that has a machine or a container to itself is not affected.

| A whole rolling restart at 2,700 a second, one run each on a busy machine | p99 in ms | Refused | The second of each stop, p99 |
| --- | --- | --- | --- |
| Before | 862 | 3,886 | 676; 341; 357 |
| With the share by pinning, the closing of connections, and the successors below | 73 | 0 | 60; 185; 105 |

The second run was cut off while it was being checked. Its figures come from its history and its nodes' logs, and it has no verdict of the checker. The three changes were not timed apart, but the second of a stop is over before the first can act.
Three more runs on a quiet machine all outlasted our limit of 235 s, and gave no figure. A run now needs about 260 s.

**The race.** In `silent-death`, a killed node's return had a p99 of 386, 80 and 78 ms, with 1,222, 0 and 0 refused (the cores waited 30, 22 and 2 s for their host). A fourth run showed a cause for such a spike.
The thread that confines the node first asked each lane for its thread's id, and lanes that replay a log answer after seconds. By then the survivors had unpinned, and for four seconds there was no claim to see. Now it asks no lane, and goes by load.

One run of that code on a busy machine refused nothing, and the return had a p99 of 85 ms. Its warm-up took 28 s, so the node was ready by the limit of 25.

### Successors fill the empty lanes first

Eight shards on three nodes leave one lane without a shard. When the third node left, its first two shards filled that lane's node, so the lanes of the survivors led 0, 2, 2 and 2, 1, 1 shards. Now the shard that can go to the emptiest lane chooses first, which gives 1, 2, 1 on each.
`SuccessorsTest` has the case. Its gain was not timed by itself.

### The bystanders of a death

| `silent-death --variant given`, p99 in ms | Target | A target lag of 8 ms, at 2,700 a second | 2 ms, at 2,300, one run | **3 ms, as it is now,** at 2,700, one run |
| --- | --- | --- | --- | --- |
| Calm | | 50; 26; 19 | 13 | 33 |
| Needs a lost shard | 500 | 389; 374; 291 | 249 | 283 |
| Needs none | 100 | **161; 157; 115** | 59 | 87 |
| Later, while the node is away | 100 | **119**; 92; 72 | 63 | 55 |
| Its client or service was talking to that node | 500 | **972; 854; 901** | **828** | **816** |

A lane with a backlog let its turns grow to the target lag of 8 ms, and a commit needs some twenty turns. That is about what the bystanders waited. The target was [lowered for floods](admission.md), and they seem to gain from that too.
The two single runs were on another machine than the three, and their p99 rests on about 250 purchases. So they suggest that the target is met, and do not show it.
The last row is the driver's own patience. A frozen node can tell nobody anything, and the other nodes have no connection to that client, so only clients can shorten it.
