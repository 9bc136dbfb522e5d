# The JVM

**Problem.** The code waits for memory, and ZGC has neither compressed pointers nor, where Linux gives none for shared
memory, huge pages. We guessed that another collector would win a tenth. And a node is slow for its first minute.

**ZGC stayed, after two comparisons.** The scripts and plans are in
[experiments/jvm](experiments/jvm). Figures are for three nodes on 12 cores of a 32-vCPU AMD EPYC virtual machine, with 12
shards and every result checked. Each is one run, unless several are listed.

## Collectors

At `0f7feb3` and 2,000 a second. We ran two clusters at once to save time, which was a mistake: the first half of the machine
was nearly always worse, so only the pauses and the memory tell much. All but the default had huge pages and a touched heap of 1 GB.

| | Half | CPU ms | p50 / p99 ms | Mean pause ms | Resident GB |
| --- | --- | --- | --- | --- | --- |
| ZGC, the default, as the machine's first run | 1 | 8.38 | 1,373 / 6,898 | 3 | 2.7 |
| G1, as its first run | 2 | did not finish | | | |
| ZGC, as its last run | 2 | 4.64 | 15 / 40 | 0 | 1.8 |
| ZGC, touched | 1 | 4.57 | 49 / 104 | 1 | 1.8 |
| G1, 128 MB young, tenuring at 1 | 1 | 4.46 | 46 / 105 | 21 | 25 |
| G1, 48 MB, at 0 | 1 | 4.51 | 32 / 132 | 10 | 25 |
| Parallel, 160 MB, at 1 | 2 | 3.85 | 137 / 334 | 87 | 3.2 |
| Parallel, 48 MB, at 0 | 2 | 3.83 | 753 / 1,292, with refusals | 68 | 5.0 |
| Shenandoah | 2 | 4.24 | 11 / 30 | 0 | 8.0 |
| Shenandoah, generational | 2, 1 | 4.66, 4.57 | 35 / 118, 21 / 136 | 1 | 8.3 |
| The same, with huge pages for `malloc` | 1 | 4.72 | 19 / 71 | 1 | 8.3 |
| The same, with the JVM's own limits on inlining | 2 | 4.50 | 14 / 33 | 0 | 8.4 |
| The same, with 3 lanes | 1 | 3.04 | 76 / 285 | 0 | 8.2 |
| The same, with 8 and with 24 shards | 2, 1 | 4.34, 4.84 | 15 / 43, 29 / 97 | 1 | 8.3 |

A purchase lives for a second, so much of a young generation survives, and a collector that stops to copy it is out. Serial was
not tried. Shenandoah looked a tenth cheaper, but took 8 GB. `SoftMaxHeapSize` does not bound it well: a toy program with 100 MB
live then had 192 collections in 8 s, to ZGC's 5. Its `compact` heuristic does. So we tried that alone on the machine, in turn
with ZGC, at `8722200` and 3,200 a second:

| | CPU ms | p99 ms | Cores in the collector | Resident GB |
| --- | --- | --- | --- | --- |
| ZGC | 2.05, 2.12 | 29, 28 | 0.27, 0.32 | 1.7 |
| Shenandoah, with huge pages | 2.19, 2.05 | 32, 30 | 0.46, 0.50 | 1.6 |
| The same, with an AOT cache | 2.10 | 31 | 0.46 | 1.5 |
| The same, with huge pages for `malloc` and more inlining | 2.14 | 73 | 0.49 | 1.6 |

**The tenth was gone**, and the lanes' own CPU was the same within 2%. ZGC stays.

## The collectors again

A purchase allocates 480 KB, and ZGC with its barriers takes a tenth of the profile. So we tried larger heaps, at `2c0cd4c4` and
4,500 purchases a second on a quiet machine. One run each, in this order, and without compact headers unless stated.

| | CPU ms | p50 / p99 ms |
| --- | --- | --- |
| Shenandoah, a fixed heap of 3 GB | 1.83 | 22 / 44 |
| ZGC, a soft limit of 2 GB | 2.26 | 36 / 75 |
| G1, a young generation of 1.8 GB | 1.96 | 26 / 62 |
| Generational Shenandoah, 3 GB | 2.02 | 25 / 66 |
| ZGC, 2 GB, with compact headers | 2.07 | 27 / 51 |
| ZGC, 3 GB, huge pages for code, and no allowance for spikes | 2.04 | 27 / 62 |

We built the first row as a default whose heap follows the live data ([the patch](experiments/jvm/shenandoah.patch), for `bae3a0aa`),
and ran it in turn with ZGC. The host was short of processors during the first pair.

| | CPU ms at 4,500 a second | p99 ms | CPU ms at 1,000 |
| --- | --- | --- | --- |
| ZGC | 2.39, 2.05, 2.28 | 270, 56, 78 | 6.51, 5.92, 6.16 |
| Shenandoah | 2.25, 2.15, 2.08 | 151, 103, 75 | 6.01, 6.18, 6.01 |

**Wrong guess, for the second time.** Runs of the same code differ by 11%, so single runs cannot rank these rows. Generational Shenandoah
also has open reports of crashes in JDK 25.

We did take two small changes. Compiled code now gets huge pages, which took 6 to 10% off the lanes' CPU at light loads in four windows of four.
The soft limit is 768 MB for each core, for 512, since fewer collections were cheaper in both single runs that tried it. That is weak evidence, and
it costs a node of four cores 1 GB.

## Compact headers are off

While looking for Shenandoah's known bugs we found one in a flag that we had used from the start. With `-XX:+UseCompactObjectHeaders`, the
optimizing compiler can zero the first four bytes of an array that is copied from a fresh copy, as in `builder.toString().getBytes(…)`
([JDK-8380060](https://bugs.openjdk.org/browse/JDK-8380060)). In July 2026 the fix had not reached JDK 25, and ours is from April.

Such damage happens before any checksum is taken, so all replicas would agree on it. We could not provoke it with 14 small programs, and no check has
ever shown it. We turned the flag off all the same. By the rows above that costs between nothing and 9% of the CPU.

Later we did provoke it, with the pattern that the JDK's own test describes. [CopyOfAClone.java](experiments/jvm/CopyOfAClone.java) cuts a string that it has just made from bytes. On Temurin 25.0.3 with `-Xbatch` and the flag,
146,173 of its million strings are damaged, under G1 and ZGC alike. With `-XX:-ReduceBulkZeroing` as well, none is. One program cannot show that this closes every way to the bug, so the flag stays off.

## Shards

Leads go to nodes in turn and shards to lanes in turn, so on three nodes of four lanes, 12 shards give each lane one to lead.
At `4ad40dd` and 4,200 a second, p99 was 48 ms with 12, 114 with 8 and 268 with 24 (1.97, 1.86 and 2.15 ms of CPU). So
`bench --peers` now has 12. Placement does not know of lanes, and nothing keeps this balance once replicas have moved.

## Cold starts

Answer-to-ack p99 in a new cluster's first ten seconds. The driver is cold too.

| At 700 a second, `8722200` | ms | At 1,200 a second, `4ad40dd` | ms |
| --- | --- | --- | --- |
| ZGC | 167 | As it is | 1,051, 1,204, 589 |
| ZGC, compilers at nice 19 | 154 | Lower thresholds for both compilers | 683, 428 |
| Shenandoah | 266 | Profiling put off while C2 is busy | 756, 502 |
| The same, with an AOT cache | 181 | Both | 666, 540 |
| The same, with nice; with cache and nice | 184; 162 | No pruning of branches never taken | 672, 596 |
| The same, with cache and profiling put off | 132 | **Two compiler threads for four** | 336, 230 |
| The same, with C1 alone | 36 | | |

- **The AOT cache lost.** Under ZGC, JDK 25 links no classes in it, and Shenandoah with one starts no better than ZGC without.
  Training takes most of a minute. Worse, **JDK 25.0.3 ran the old code from the cache after its JAR had changed**, and said nothing.
- **The cost is the optimiser, not loading classes**: C1 alone starts well, though it [cannot keep up](threads-and-lanes.md) later.
  Three C2 threads take the cores from four lanes that run slow, profiling code.
- **`-XX:CICompilerCount=2` is the one to take next.** Warm, at 2,000 a second, it had 3.28 ms of CPU and a p99 of 22 ms, against
  3.25 and 3.21, and 18 and 15. It has not run at the highest rate, nor on a node that returns under load.
- At 4,200 a second, "both" and "no pruning" cost 2.11 and 2.16 ms against 1.97, with a p99 of 67 and 82 against 48.

### Cold starts, second by second

[cold-starts](experiments/jvm/cold-starts) offers 1,000 purchases a second as soon as a new cluster is stocked, 5 to 7 s after its launch, from a driver that has run for 6 s. A cluster is *steady* from the end of its last second with a p99 over 50 ms.
Two runs each, in turn, on a quiet machine, with 17 s of load. Nothing was refused, and every result was right.

| | Steady, seconds after the launch | The worst second's p99, ms |
| --- | --- | --- |
| Four compiler threads, the default | 14.9, 14.8 | 1,550, 669 |
| Two | 12.4, 10.8 | 312, 273 |
| No warm-up | 14.8, 11.2 | 911, 1,137 |
| C1 at a third of its thresholds | 13.7, 12.9 | 553, 443 |
| A cheaper C2: shallow inlining, few loop optimizations | 13.7, 17.6 | 593, 877 |
| That, with two threads and no feedback from C2's queue | 13.2, 16.2 | 498, 603 |
| C1 alone, as a bound | 10.0, 9.7 | 100, 210 |

We made two threads the default, and then timed it once more, with a window at 4,800 a second after each cold start (`THEN=4800`). The order was two, four, four, two.

| | Steady, s | The worst second's p99, ms | Then at 4,800: p99 ms | CPU ms |
| --- | --- | --- | --- | --- |
| **Four threads** | 16.0, 16.0 | 1,463, 1,357 | 54, 47 | 2.20, 2.15 |
| Two | 16.0, 14.5 | 1,521, 495 | 87, 66 | 2.24, 2.16 |

**So we took it back.** Over all four runs it gains 2 s of the start, and in both runs it had the longer tail at the peak, perhaps because its one C2 thread had not finished.
A cold start takes 15 to 16 s, so 15 is just missed, and 10 is what C1 alone takes. The 25 s that we had quoted were merely when a second window had been measured.
An earlier C1 is the one to try next. It has not been timed at the peak.

In a node's first 14 s, C2 took 10.8 s of CPU, the lanes 9.3, the warm-up 8.4 and C1 4.6. Loading and linking classes was under 2 s in all.
We feared that one C2 thread would prolong an overload. One cold node on three crowded cores, offered 1,000 a second, caught up after 13 and 13 s, against 13 and 11 with two.

**The AOT cache lost again.** Trained on real purchases under ZGC, it held no method profiles and no linked classes, even with `-XX:+AOTClassLinking` when it was made. Under G1 it held 18,408 profiles.
In one crowded run each, one node's worst second had 613 ms with the first cache and 230 with the second, against 1,337 and 1,716 under ZGC with none. So it probably gains. But its profiles cost us ZGC, and on this JDK a cache
can cost more than time: it runs stale code ([JDK-8377932](https://github.com/corretto/corretto-25/pull/48)), and [can crash](https://github.com/adoptium/adoptium-support/issues/1507) on another CPU than the one that built the image.
Both can be worked around, with a name made from the JARs' hashes and `-XX:-AOTAdapterCaching`. We did not think a gain that single runs suggest worth that and a training run in each build.
Leaving branches out of C1's profiles was much worse: 3,308 ms.

## Fresh memory

Why had the comparison with the peers sustained 1,518 a second, when a sweep had done 2,200? Fermata goes first, on a new machine, and
such a machine's first touch of memory is slow: **12 GiB took 31 s, and then 1.2 s.** Heaps and the page cache both pay that. The
first table's first and third rows are the same flags, ten minutes apart. [Deleting files](waking-less.md#the-tail-was-deleting-files)
was another cause, and has been fixed. We did not tell their shares apart.

For long the harness did not touch memory beforehand, and its results swung: 3,354 a second and 1,186 at one commit. We looked for something that decays while a node
is idle, and found nothing. Then we saw that the driver's own heap had grown to 18 GB, all of it fresh, and gave it a soft limit of 3 GB. With that, and a node that had held 4,500 a second in other runs,
[the comparison](earlier-performance-runs.md#results) still ended at 2,837. So the harness now touches the machine's memory first, which the peers had always had done for them. The
next two machines gave 5,335 and 4,473. **That is not proof**: the slow one had also waited 48 s for its host's processors, and these 2 and 4.

## The warm-up

**Problem.** The code for trouble first runs when the trouble comes. Classes load, lambdas link and compiled code is thrown away, on
the lanes, at the worst moment. We saw it in `bench hot-item --variant scarce`: other purchases were quick while the crowd was being
served, and slow from the moment that the stock ran out.

| Option | Their worst wait from then on, in ms |
| --- | --- |
| Nothing | 145, 155 |
| `-XX:PerMethodTrapLimit=0`, so that no branch is left out as never taken | 193 |
| A prototype: 15 s of the simulation's seeds at each start | 29 |
| **A fixed script on three nodes in memory** (`Warmup`) | 41, 46 |

The prototype did best, but a node cannot depend on its own tests, and random faults for a time are not a bounded piece of work. The
script has about a thousand bookings of a small program: three crowds for too few seats, each followed by the loss and return of a node.
`WarmupTest` counts the trouble that it meets. We had called it a warm-up, but that is the benchmarks' word for load that is not timed.

We feared two costs: that its thread would take a core from a cold node, and that call sites which have seen the ports in memory would be
slower for the real ones. **Neither showed.** The runs alternated, on three nodes with 12 cores, or 15 for the crowds.

| | Without | With |
| --- | --- | --- |
| A new cluster's first ten seconds at 1,200 a second: p99 in ms | 1,424; 1,452 | 503; 929 |
| The same: purchases refused | 1,031; 1,146 | 0; 0 |
| After 30 s at 2,500 a second: CPU ms a purchase; p99 in ms | 3.21; 47 | 3.05; 32 |
| Bystanders' p99 in ms, beside a crowd with too little stock | 136 | 51; 39 |
| The same, with enough | 50 | 77; 29 |

The start is probably better because the prelude runs while the cluster is founded and stocked, which makes it a head start. The third row is
one pair, so it shows no gain, only no great loss. The last row is noise. Three of the four crowds with a prelude still missed the target of
three times the calm p99.

- **It costs 6.5 to 8.5 s of its thread's CPU**, and the compilers' on top. We aimed at 5, and missed. Nearly all of that is being
  cold: a longer draft took 12.4 s on busy cores, and 3.2 s when it was played again.
- **It does not reach** the gateway, the transport, RocksDB, or the rewinds in the user's own program. Nor does it copy a state: we expected a
  node with an empty disk to need that, and the test showed that it is sent the whole log instead.
- **`practiceEntries` and `Apprentice` stay.** They warm just what it does not reach, the first with real entries on RocksDB and the second with
  the real program, and a node with fewer than three cores has nothing else. We did not measure it without them. `practiceEntries` has
  [never shown a gain](failover.md#a-death), and is the one to try removing.
