# Idle nodes, and one more look at the loaded lanes

**Problem.** At one purchase a second, a cluster had used 0.39 cores where `804cb734` used 0.26 ([the runs](machine-code.md#against-the-last-release)). The targets were half of that release's CPU when idle and at 25 a second,
and twice its rate within a p99 of 50 ms.

**All three targets are missed.** Against that release, idle lanes with 64 shards use up to a fifth less, those with nine the same, and this page's steps gain nothing under load. The figures are from AMD EPYC virtual machines. [threads.py](experiments/light-load/threads.py) prints the CPU of each kind of thread.

## The 0.39 cores

That window was 8 s long, and began about 25 s after a load of 6,000 a second. We repeated the sequence twice on `a3a5c52e2`, on 12 cores of a busy machine, and watched every thread. The cluster used 0.29 cores both times, and 0.26 in a third window.
**So the 0.39 did not come back.** These are the things that a cluster does once, or seldom, after a load:

| Work | CPU | In a window of 8 s | Now |
| --- | --- | --- | --- |
| ZGC's proactive collection of the whole heap | 0.33 s on a node | 0.04 cores for each node | As it was. It comes when garbage has filled a tenth of the soft heap, so a heap of twice the size has it later |
| The estimate of garbage in the states | 0.13 s in the cluster, every 20 s | 0.016 cores | Skipped for a state that has not changed, and whose garbage was under a third |
| The rest of a pass for huge pages | 1.45 cores, for over 10 s after the load | All of that | The pass stops when the node is no longer busy |
| Returning the heap to the system | Not among the nine busiest kinds of thread in the 50 s after a load | | As it was |

**Wrong guesses: the estimate of garbage, and returning the heap.** The first is an eighth of the difference, and the second had not begun. Three proactive collections in one window would be 0.12 cores, which fits. We did not see that happen, so it is a guess.

## Where an idle lane's time goes

Nine lanes with nine shards, and the benchmark's probes of readiness. One profile, of 1,547 samples.

| Share | Work |
| --- | --- |
| 28% | Ticks: the replicas' 14, the shard leaders' 5, and the failure detector's 2.5 |
| 36% | Heartbeats, pings and their answers: writing 14, decoding and handling 13, and reading about 9 |
| About 19% | Sleeping and waking |
| About 13% | Answering the probes |

## The steps

- **A tick builds no lists when all is well.** A leader had made three to find that no voter was silent, which was 4.7% of that profile. The control group sorted its voters and took their checksum after every message and tick, which was about 2.5%.
- **The leaders on one lane send their heartbeats in the same tick.** They had four phases, each with its own write to each peer. A leader's first interval is shortened to get there, and none is lengthened.
  Followers keep their own phase, since their timer also starts a pre-vote, and an earlier one could disturb an election.

Two idle clusters without probes ran side by side on two cores, one with `a3a5c52e2` and one with both steps. These are the last windows of one run each, of 10 s. The steps were not timed apart.

| Shards | Lanes' CPU, ms a second, before | After | Lanes' wake-ups a second, before | After |
| --- | --- | --- | --- | --- |
| 9 | 182, 169, 175, 142 | 154, 150, 152, 137 | 980 to 1,028 | 891 to 926 |
| 64 | 214, 219, 209 | 202, 219, 188 | 1,244 to 1,254 | 961 to 1,005 |

So one more idle shard costs about a thousandth of a core, for its three replicas together. The cost of an idle cluster is its lanes, and hardly its shards.

## Against the last release

`804cb734` and `2dac9c4bf` took turns on a machine of 32 virtual cores, three times each, with [side-by-side](experiments/light-load/side-by-side). The new build has the whole round's work until then.
Everything below, and [the interfaces](width.md#against-804cb734), ran at the same time on cores of its own, and so shared the disk. The warm-up was 25 s, and the driver had four cores, so **these are not the standard run's figures.**
The CPUs waited 1.5, 5.7 and 5.0 s for their host in the old build's runs, and 3.2, 13.4 and 2.3 s in the new one's. Every promise held.

| | Old | New |
| --- | --- | --- |
| Idle, nine shards: lanes, ms a second | 166; 135; 131 | 133; 140; 140 |
| All threads, of which the compilers have about 50 | 240; 210; 200 | 202; 210; 211 |
| Idle, 64 shards: lanes | 230; 215; 173 | 180; 177; 168 |
| All threads | 294; 279; 230 | 242; 244; 236 |
| One purchase a second: cores | 0.29; 0.27; 0.22 | 0.22; 0.31; 0.22 |
| 25 a second: CPU ms a purchase | 16.4; 18.5; 16.2 | 15.1; 18.6; 17.6 |
| 4,000: CPU ms | 2.57; 2.55; 2.54 | 2.45; 2.34; 2.39 |
| Ack p50 / p99 ms | 27 / 163; 27 / 70; 23 / 68 | 34 / 522, **with 1,289 refused**; 17 / 42; 16 / 50.2 |
| 5,000: CPU ms | 2.15; 2.13; 2.10 | 2.14; 2.01; 1.98 |
| Ack p50 / p99 ms | 52 / 314; 48 / 100; 40 / 90 | 60 / 1,645; 31 / 114; 26 / 105 |

So at one purchase a second the builds are now alike. Each build's first run was its worst, and we do not know why the new one's was so much worse.
The estimate of garbage still shows at that rate, with 0.12 to 0.2 s in a window, since those states do change.

## Weighed and not built

| Design | Why not |
| --- | --- |
| Answering a heartbeat with the follower's own next write | It would halve the writes. But the failure detector pings a node that has been quiet for 50 ms, so pings would take their place. And the relays suspect a link after 200 ms without an answer, which would leave a pause 100 ms less. |
| One phase for all lanes of a node | The same pings. |
| Ticks at the same moments on all nodes, so that a heartbeat finds its lane awake | Clocks of different machines do not agree to the 0.1 ms of a turn. And elections rely on the nodes' ticks being apart. |
| Ticks of 100 ms on a quiet lane | We reckon a tenth of the lanes' time. Five clocks count those ticks: Raft's, the detector's, the router's, the relays' and the lag probe's. Each would need a second mode, and the detector could no longer tell its own pause from a peer's silence so finely. |

**What stands in the way:** a node must be heard every 50 to 75 ms for its death to be found in about 200, and each lane's links every 100 ms. A wake-up with a packet costs 0.15 ms here. Half the CPU means half of those, and so a slower failover.

## Under load

A profile of three nodes at 4,000 and 5,000 a second, with 233,000 samples on the lanes, is [as flat as before](machine-code.md). Apart from the kernel's sockets, only three items have over 1%: RocksDB's lookups 3.1%, encoding commands 2.9%, and parsing packets 2.7%.

| Suspect | Finding |
| --- | --- |
| The first scrape of `/metrics` makes the JVM discard compiled code | **Hardly.** In the compiler's log of one node, that second has 13 discarded methods, and about 15 more compilations than its neighbours. The first large read, at the end of a window, has as many. A scrape in the warm-up was therefore not built. |
| ZGC marks long-lived objects again in each young collection | **Hardly.** Its tenuring threshold rises to 7, but objects older than one collection were 6 to 7 of the 59 to 61 MB that it marked, on one node at 1,000 a second. |
| `-XX:ZTenuringThreshold=1` | No figure. In our only run the cold node fell behind in its warm-up, with its driver's one core full, and did not recover. We do not know whether the flag was the cause. |
| Huge pages are still being made during the measured windows | **Yes, on this machine.** That thread worked for a minute after the load began, and took 0.3 to 1.1 cores at 5,000 a second. 84% of its time is the kernel clearing a new page, at about 3 ms each, probably since the host must first supply it. It shares the spare core with the log's thread. Nothing was changed. |
| Encoding a command when it is proposed | Written and taken out again, since it had [already lost](huge-pages.md#the-heaps-size-and-other-flags). |
| A posted answer compiled a regular expression | True, and fixed. It was under 0.2%, which no run can show. |

A histogram of one node at 6,000 a second has 2.2 million objects, of 168 MB, with 1,800 running purchases. We reckon that 550 objects belong to each of those. There are 76,000 `LinkedHashMap`s, and each call has an `Intent`, a `CallEntry`, an `Answer`, a `CallFacts`, a `KnownCall` and a `Seen`.
Marking them is most of a young collection. So the next thing to try for the tail is a flatter form of a purchase that waits.
