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
- **Only while busy.** A light load [gains nothing from it](light-load.md#what-lost), and a pass over 2.7 GB that has nothing to do still takes 44 ms.
- **At half speed.** A thread that touches a range waits while it is copied. On a machine whose memory had never been touched, the first 2 GB took 10 s, and single calls up to 56 ms. That time includes finding a free huge page, for which nobody else waits.

**What it costs.** The copying takes some seconds of CPU in the first minute of load, and again when the heap has shrunk and grows back. It does nothing at the start, so a cold start without load is as it was.

Not tried: committing and collapsing the whole heap at the start. That would spare the page faults too, but every node, however idle, would hold its whole heap.
