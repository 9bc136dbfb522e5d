# Cold starts

**A node now also warms up with ordinary work over real loops, sockets and a real gateway. That does far more than any setting of the compilers.**
On one node it took the p99 of the first two seconds from 3.8 s to under 0.25 s. On three nodes the target was met in the last three runs, and in one of three before those. A rolling restart then missed its target. [Switching the practice off did not help](restarts-and-deaths.md#a-restarting-node-took-its-neighbours-cores).
Earlier tries are in [jvm.md](jvm.md#cold-starts) and [restarts-and-deaths.md](restarts-and-deaths.md#cold-starts).

## What the compilers did

One node on three cores ran with `-Xlog:jit+compilation=debug`, and got 800 purchases a second once it was ready, after 14.4 s.

| | Before "ready" | In the 18 s after it |
| --- | --- | --- |
| CPU of the optimizer, C2 | 10.6 s | Over 11 s |
| Methods that it compiled | 2,751 | 2,298 |

| Of those 2,298, the warm-up had | Methods |
| --- | --- |
| Run them, but too seldom for C2 | 1,556 |
| Never run them enough for any compiler | 515 |
| Had them compiled by C2, which the real load undid | 227 |

**We had expected the last row to be the largest,** since the warm-up's loops and stores are of other classes than the real ones. But the script simply did too little. It makes about a thousand bookings in 12 s,
and spends most of that on idle ticks, elections and loading classes. C2 takes up a method after 5,000 calls.

Code from the quick compiler, C1, is no refuge. With C1 alone the lanes needed 2.1 ms for a purchase, and fell behind that load for good.

## Options

One node with three shards had four cores of a busy machine, and got 1,200 purchases a second as soon as it was ready. Each row is one run of [ColdStarts.java](experiments/failover/ColdStarts.java), whose results were not checked.
Two such clusters ran at once, and a build shared the drivers' cores during some rows.

| Warm-up | Compilers | Ready after, s | Refused | p99 in ms, for each 2 s |
| --- | --- | --- | --- | --- |
| The script | As they were | 13.9 | 688 | 3,840; 3,103; 1,203; 839; 291 |
| The script | Late profiles | 12.8 | 0 | 2,734; 1,709; 111; 284; 19 |
| The script | Late profiles, C2 at 2,000 calls | 12.5, 12.0 | 0, 0 | 3,523; 3,035; 3,551; 1,832; 81, and 2,380; 1,769; 204; 996; 39 |
| The script | Late profiles, C2 at 1,000 | 12.4 | 0 | 2,812; 2,306; 657; 257; 25 |
| The script, and 2,650 more bookings in virtual time | The same | 18.1 | 0 | 3,271; 2,865; 1,167; 29; 31 |
| The script beside the practice | The same | 18.2 | 0 | 122; 79; 332; 85; 48 |
| The practice | The same | 18.1 | 0 | 201; 77; 69; 156; 35 |
| The practice | The same, and no branch pruned | 18.2 | 0 | 99; 38; 83; 40; 20 |
| The practice | Late profiles, C2 at 2,000 | 18.2 | 0 | 109; 164; 144; 73; 37 |
| The practice | Late profiles | 18.1 | 0 | 114; 153; 87; 157; 16 |

- **The practice** is three nodes on one real `LaneLoop`, with real gateways, HTTP calls and metrics, and clients over loopback. Disks and the links between the nodes are in memory. Every 500 bookings a node falls silent.
  It made only 1,300 to 1,900 bookings, yet it beat twice as many in virtual time. So the first seconds go to code that has never run at all, more than to code that C2 has not reached.
  It differs from [the practice cluster that lost](experiments/failover/practice-cluster.patch) in having no RocksDB, no sandboxes and one thread, and in running beside the script. We did not find out which of those matters.
- **Late profiles** is `-XX:Tier3DelayOn=0 -XX:Tier3DelayOff=0`. While C2 has any queue, C1 then compiles without the counters that make its code slow. It changes no threshold, so C2 sees the same profiles as before.
- **Lower thresholds** (`Tier4InvocationThreshold`, `Tier4CompileThreshold`, and `Tier4LoadFeedback=100`) end C2's work about 2 s sooner, but double what it does before "ready", much of it for code that only runs at the start. They gained nothing beside the practice.
- **No branch pruned** is `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`. It was best here, but not on three nodes, and [once cost 10% of the CPU](jvm.md#cold-starts).
- **The AOT cache** was not tried a third time. Under ZGC, JDK 25 [keeps no profiles in it](jvm.md#cold-starts-second-by-second), and no run above suggests that profiles are what is missing.

We chose the script beside the practice, with late profiles. The script stays for its crowds, rewinds and lost disks, which the practice does not meet.

The practice opens two ports on loopback for 15 s. Its gateway would let any user of the machine deploy a program into the node's process, so each request must name a random secret.
Its stub service has a secret path too. At first it had none, and posted any caller's token to that gateway, as part of a path and with the gateway's secret.
It keeps its data on the heap, so a small heap gets fewer bookings. A JVM without C2 gets 200.

## Three nodes

`./fermata bench cold-start --variant given --rate 2700 --shards 9 --warm-up 8 --duration 2 --loops 2 --server-cores 0-11 --driver-cores 12-15` ran alternately on 96f1beba4 and with this change, on a 32-core AMD EPYC machine.
Another cluster ran on the machine's other half. Every promise held in each run.

| | Target | Before | After |
| --- | --- | --- | --- |
| Seconds that the cores waited for their host | | 56; 0.6; 14 | 28; 2.7; 1.0 |
| Ready after, s | 20 | 20.3; 17.0; 17.2 | 20.4; 18.1; 18.2 |
| Refused | 0 | 11,758; 2,875; 8,040 | **13,997**; 548; 0 |
| p99 in the first 10 s, ms | | 5,198; 3,148; 3,762 | 3,428; 1,983; 223 |
| p99 in the next 10 s | 50 | 266; 53; 126 | **2,361**; 82; 48 |

The other half ran the change with other flags, once each. With C2 at 1,000 calls it refused 1,706, without late profiles 3,064, and with no branch pruned 3,462.

Three more runs followed on 9df778cc1, on a machine whose memory had been touched beforehand, with `--warm-up 12 --duration 3`. That commit also has [start groups](start-groups.md), and the old build did not run beside it.
So the difference from the table above is not this change's alone. The cores waited 16, 3 and 12 s for their host, and every promise held.

| | Target | |
| --- | --- | --- |
| Ready after, s | 20 | 18.2; 18.4; 18.4 |
| Refused | 0 | 0; 0; 0 |
| p99 in the first 10 s, ms | | 164; 150; 199 |
| p99 in the next 10 s | 50 | 30; 42; 35 |

## What it may cost a rolling restart

A restarting node now keeps its four cores busy for 15 s. Where nodes share cores, as in the benchmark, it takes them from the two that carry all the load.
The same three runs had `rolling-restart` and `silent-death --variant given,prompt` beside them, at 2,700 a second.

| | Target | [Earlier](restarts-and-deaths.md) | 9df778cc1 |
| --- | --- | --- | --- |
| A rolling restart: p99 in ms | 150 | 90; 80; 85 | **248**; 136; **203** |
| The same: refused | 0 | 0; 0; 0 | **554; 187; 507** |
| A dead node's return: p99 | 100 | 84; 77 | **607; 140; 113** |
| The same scenario: refused | 0 | 0; 0 | **1,064**; 0; 0 |

That commit also had two new rules of admission, which refused starts on real machines whose lanes were half idle, and were then changed. So these runs cannot name the cause.

[A patch](experiments/failover/no-practice-beside-warm-peers.patch) ends the practice once the view shows that most nodes are warm, since a slow start then protects the clients. In one run on a busy machine, which still had one of those two rules,
**it did not help:** the p99 was 244 ms, and 1,121 starts were refused. The waits of up to 3 s began six to eight seconds after a node's stop and lasted for five, in two of the three turns. It was not applied.

The final code, 8b6dfc3db, then ran twice beside a copy without the practice and the late profiles. The cores waited 1,032 and 753 s for their host, and all four restarts outlasted their time limit, so **there is no figure for the final code.**
That comparison is the next thing to run. If the practice is the cause, start it only once a current view shows cold peers, since the patch still practises until the view is current.

The changes to admission that this page mentions were taken back for a while, and [are restored](bugs.md#seeds-that-had-stayed-open).

## Three more runs

`bench cold-start --variant given --rate 2700 --shards 9 --warm-up 8 --loops 2` ran on 12 cores, beside a rolling restart on the machine's other half. The build had the gentler back-pressure, and the first form of [the share of cores](restarts-and-deaths.md#a-restarting-node-took-its-neighbours-cores). Every promise held.

| | Target | |
| --- | --- | --- |
| Seconds that the cores waited for their host, with another scenario's | | 30; 22; 2 |
| Ready after, s | 20 | 18.5; **20.3**; 18.7 |
| Refused | 0 | 0; **223**; 0 |
| The worst second's p99 in the first 10 s, ms | | 644; 2,900; 1,865 |
| p99 in the next 10 s | 50 | 32; 31; 42 |

**So the target was missed in one run of three, and the first ten seconds were worse than before.** No older build ran beside these. That form could pin the lanes a second sooner than before, on the strength of waits during the warm-up, which was then undone.
One later run without that, on a busy machine, refused nothing, and its worst second had 1,613 ms. It was cut off before the checker's verdict.

One more thing competes with the compiler in those seconds. From about five seconds after the load begins, each node has a further 0.35 of a core in use for some 15 s. That is probably the move to [huge pages](huge-pages.md), which could wait until the compiler is quiet. It was not tried.
