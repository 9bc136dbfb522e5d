# Recovery after a kill of all nodes

**At 60% of their limit, twelve nodes now stop refusing 38 to 43 s after their start. Release 0.6 still refused at least six starts in ten when the runs ended, after 50 s. The goal of 30 s is missed, and the compiler is what stands in the way.**

## The problem

After a power cut of 78 machines, a third of the starts were still refused a minute later. Three things added load just when there was none to spare:

- [The warm-up](bugs/3658-warm-up-outlasts-the-recovery.md) ran beside the replay and the real work.
- [Late nodes were relayed to](bugs/3660-healed-link-is-relayed-again.md), partly because they could make no new links, and each change of route resent all open requests.
- Nodes were set aside, and their leads moved. That is no part of this page.

## Twelve nodes

[kill_all.py](experiments/kill-all/kill_all.py) ran on an otherwise idle 32-core AMD EPYC machine. Twelve nodes with two lanes and twelve shards shared 20 cores, and the load had the other 12. A purchase asks for five quotes and a check, and each start is sent once.
With `--drivers 12 --rate 2400 --warm 45 --find`, warm nodes of the new build carried about 13,000 a second. The two builds then ran alternately with `--drivers 12 --rate 7848 --warm 35`. The old build's own limit was not searched for, but it carried that rate before each kill.

| | Release 0.6 | With these changes |
| --- | --- | --- |
| The last refusal, s after the nodes' start | Over 49 in all three | 37.8; 42.9; 42.5 |
| The first start accepted, s | 18; 21; 22 | 11; 13; 13 |
| Refused, of about 386,000 | 334,006; 357,399; 360,611 | 165,961; 206,767; 205,396 |
| Refused from 30 to 35 s | 79%; 88%; 90% | 0.3%; 23%; 23% |
| Relays taken | 133; 177; 151 | 5; 1; 9 |
| The warm-ups took, s | 41 to 46; none ended in the other two | 4 to 11, most of it waiting for the replay |
| Seconds that the cores waited for their host | 11; 157; 351 | 41; 236; 126 |

Every accepted purchase committed. The new build also had the other changes of its release up to then, among them those to admission and to the number of packets, so the gain is not these changes' alone.
Only the relays were counted for [each change by itself](bugs/3660-healed-link-is-relayed-again.md).

## Where the time goes

These are the seconds of CPU that the nodes' threads used in the new build's first run, out of 200 in each column.

| Seconds after the start | 0 to 10 | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 |
| --- | --- | --- | --- | --- | --- |
| Lanes | 66 | 87 | 96 | 105 | 101 |
| The optimizing compiler | 44 | 56 | 68 | 45 | 14 |
| The quick compiler | 34 | 33 | 11 | 3 | Under 3 |
| Starts accepted in a second | 90 | 1,200 | 5,600 | 7,800 | All |

So each node's compilers need about 25 s of a core, and they take nearly half of all the CPU until they are done. The refusals end when they do. In the old build the warm-up took another 33 in each column, and kept the compilers busy with its own code.

A node here has 1.7 cores, and one thread for the optimizing compiler. A machine of three cores has more to spare, and we have not measured that here.
What could shorten it is a JDK that caches machine code. [The AOT cache](jvm.md#cold-starts) of JDK 25 was tried twice before, and lost.

## Smaller clusters

Each is one run on four cores of a busy machine, and only a lead.

| | Before | After |
| --- | --- | --- |
| Three nodes with a core each, at 400 a second: the last refusal, s | 63 and 62, in the review's runs | 31 |
| Twelve nodes on three cores, at 60 a second: the first start accepted, s | 64 | 45 and 51 |

Twelve nodes on three cores do not recover within 70 s with either build. Their JVMs alone need 20 s to start.
