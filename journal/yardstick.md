# The yardstick

**Problem.** For three rounds no step could be seen. Equal runs on our machines differ by 5 to 13%, and one cluster's lanes went from 1,140 to 2,000 µs a purchase within three minutes, with no change at all. Most steps are worth 2 to 8%.

| Method | Noise |
| --- | --- |
| One cluster alone, in turns | 5 to 13% |
| Two clusters at the same time, each on cores of its own | 9% |
| Twelve JVMs on one core each | Failed: one cluster of four fell to 50 to 90 a second, for a reason that was not found |
| **Two clusters at the same time, which swap cores four times a second** | Six pairs of equal builds: +0.6, −0.2, +2.0, +1.4, +0.9 and −0.4% of the lanes' CPU |

Those figures are from the study that came before `./fermata yardstick`. The command keeps the method, and differs in three ways.

- Each side runs its own build's JARs, JVM flags and program. The first attempt gave both sides the new Tidewell, which `804cb734` could not load.
- It changes no timeout. The study raised them by reflection, since cold nodes under the full load suspect each other. The command raises the load in eight steps instead.
- It reports the geometric mean of the windows' ratios. The study also fitted out collections and compactions, which gave a smaller error for all CPU: about 0.5 to 1%, against 1.5.

**What it cannot see.** A cluster is three nodes of one lane on three cores, so it has no hand-overs between lanes, no spare core, and larger batches than real nodes: 12 packets a purchase, where real ones have 16 to 20 at a median of 20 ms.
It never [pins lanes](pinned-lanes.md), which was the largest gain of its first day. And a fixed number in flight flatters whatever makes batches larger, so look at the wait beside the CPU.
