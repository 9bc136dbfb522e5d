# Huge pages

**Problem.** Lanes wait for memory: two thirds of their samples follow a load, and in a virtual machine a miss in the TLB walks two sets of page tables. G1 was a fifth cheaper than ZGC, and about half of that went away without huge pages.
ZGC keeps its heap in shared memory, for which Linux gives no huge pages unless root has set `shmem_enabled`. The JVM's flag also leaves out class data and all that RocksDB allocates.

**Wrong guess: that this needs a setting of the machine.** Since Linux 6.1 a process may ask for one range of its own with `MADV_COLLAPSE`. That works on shared memory too, unless the operator has set `deny`.

| | Lanes' CPU | All CPU | Rate |
| --- | --- | --- | --- |
| Class data and `malloc` alone, in the earlier study | −2% | −2% | |
| And the heap, on the [yardstick](yardstick.md) | −6.0% | −6.4% ±0.3 | +7% |
| The same on real nodes: two clusters of 12 cores side by side, at a median wait of 20 ms | −9.1% ±1.3 | −8.6% ±1.9 | +10.5% ±2.1 |

Each row is one run. During the last, the machine's CPUs waited 99 s in all for their host.

## The rule

Every five seconds, while the lanes are busy, a thread collapses each range of 2 MB of which three quarters are resident.

- **Only what is in use,** so a range grows by a third at most, and stacks and half-empty arenas are left alone. A node with a heap of 3 GB went from 2.7 to 3.1 GB resident while its heap was still filling, and ended with 2.9 GB of heap and 0.4 GB of other memory on huge pages.
- **Only while busy.** A light load [gains nothing from it](light-load.md#what-lost), and an idle node should do nothing.
- **Each range once in five minutes.** The first version asked again in every pass, since a range that is huge already returns at once. But each call first interrupts other cores, and the passes took 1% of all CPU.
- **At half speed.** A thread that touches a range waits while it is copied. On a machine whose memory had never been touched, the first 2 GB took 10 s, and single calls up to 56 ms. That time includes finding a free huge page, for which nobody else waits.

**What it costs.** The copying takes some seconds of CPU in the first minute of load, and again when the heap has shrunk and grows back. It does nothing at the start, so a cold start without load is as it was.

Not tried: committing and collapsing the whole heap at the start. That would spare the page faults too, but every node, however idle, would hold its whole heap.

## The heap's size, and other flags

| Change | All CPU | Taken |
| --- | --- | --- |
| A soft heap of 5 GB for 2, on the yardstick of the earlier study | −11% | |
| 7 GB for 3, on real nodes with huge pages, side by side | −2.5% ±3.1. The collector's threads took 50 µs for 88 | **Up to 6 GB, within a quarter of the heap** |
| No support for virtual threads, tighter alignment of code, and no check that Netty's buffers are live, together | −2.6% ±0.7, but a rate lower by 1% | No: one run does not justify two experimental flags and a lost check |
| Inlining limits of 200/1800, in the earlier study | −3% | No: larger limits prolong the compiling that a restarted node waits for. We did not time that again |
| Encoding a command when it is proposed, and not with its entry | 1.8% of the profile, for 1.9% | No: commands wait in their shard's batch before either |

The larger heap gains less than the study found, and costs a busy node up to 3 GB. We took it where memory is ample, because the collector shares one core with the log and RocksDB once the lanes are [pinned](pinned-lanes.md).
A machine with less than 32 GB is as it was.

**Timers.** Timeouts wait in a list for each 134 ms, and enter Netty's heap only if they outlive that. The earlier study's wheel gained 2%, and fired up to 50 ms late. This one is exact.
Setting and cancelling timers was 0.6% of the profile before, and is no longer among its first 45 rows. With huge pages it gave −5.6% ±1.6 against `804cb734`, which is no more than those gave alone, so its own gain is below what one run shows.
