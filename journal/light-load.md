# The light load

**Problem.** Most users run a few purchases a second. At 25 a second a purchase cost 29 ms of CPU on three nodes, where `d5e6845` spent 19 to 25,
and at 1,000 a second 6 ms. The target was half of `d5e6845`'s, with no longer a wait. **We missed it.** The steps below take a fifth off the wake-ups and
about an eighth off the CPU at 25 a second, and nothing that we could measure at 1,000.

All figures are for three nodes of four lanes with 12 shards, on AMD EPYC virtual machines. A *wake-up* is a thread being given a core, as
`/proc/PID/task/*/schedstat` counts it. Counts repeat within about 5%. Times on the 8-core machines differed by 30% from one minute to the next, so there we ran
two or three clusters *side by side*, and compare only those.

## Where it goes

At `5d74040b`, on an 8-core machine, after a warm-up at 400 or 500 a second. One window each.

| CPU ms / wake-ups | Idle, each second | 25 a second, each purchase | 500 a second, each purchase |
| --- | --- | --- | --- |
| Lanes | 226 / 1,442 | 25.8 / 153 | 6.1 / 52 |
| The log's thread | 0 | 7.4 / 106 | 1.6 / 43 |
| Saves: the helpers and the state's thread | 0 | 1.8 / 8 | 0.2 / 1 |
| The scrubber | 55 / 164 | 2.4 / 6 | under 0.1 |
| The watchdog and ZGC's director, each at 100 Hz | 41 / 592 | 1.4 / 24 | under 0.1 |
| Compilers, collector and RocksDB | 14 | 3.5 | 0.5 |
| **In all** | **343 / 2,270** | **42.8 / 300** | **8.5 / 97** |

So a third of the cost at 25 a second is what an idle cluster spends. By a profile with kernel frames, sockets and `epoll` take 25%, syncs 18%,
Raft's Java code 10%, timers 8%, background threads 15%, and the purchase itself (HTTP, the program, applying commands) about 15%. No method of ours has 1.5%,
except the one that first runs after a sync's wake-up. The 71 packets of a purchase, after most of the steps below, are:

| Entries and their acks | Raft's heartbeats | Requests and responses | The detector's pings | Confirming a check | Positions | Diffs |
| --- | --- | --- | --- | --- | --- | --- |
| 31 | 12 | 11 | 5 | 4 | 4 | 1 |

Eleven of them arrive on a lane that must pass them to another.

**Wrong guess: that the cost is the wake-ups.** A lane spends 120 to 170 µs for each, at every rate, so it looked that way. But one lane in place of four
halves the lanes' wake-ups and saves only 16% of their CPU, and keeping each node on one core saves no more. The cost follows the *code that is run* on cold caches:
with the C1 compiler alone the lanes take half as much again. The machines have no hardware counters, so this is inferred.

**The benchmark had changed, too.** Its stubs now ask every node for `/health/ready` four times a second from each event loop. With `--loops 4` that is up to
four probes for each purchase at 25 a second, and each probe asked all 13 replicas of its node. `d5e6845`'s stubs did not probe. Real clients do, so we mended the node.

## The steps

| Step | Count before | After |
| --- | --- | --- |
| The lag probe fires with the lane's other timers | An idle cluster's lanes woke 1,442 times a second | 982 |
| While batches are small, the log's file is lengthened 128 KB at a time, with zeros | 4.7 wake-ups for a sync in a new file | 3.4 |
| A save that would cover under 16 small entries is put off, for up to 1.5 s | 8.3 wake-ups of the saving threads for a purchase | 3.4 |
| A settle that ends all of a shard's holds waits up to 100 ms for another command | 24 to 26 syncs for a purchase | 22 to 23 |
| Readiness probes share a clean survey for half a second | 37 surveys a second | 6 at most, by design |
| The log is scrubbed for a tenth of the time at most | The scrubber took up to 5% | Not measured apart |

- **The zeros** matter until old segments are reused, which takes the first 80 MB after a start, and while the log grows. In that time the process writes up to twice the bytes,
  and the file system no longer writes two or three blocks of its own for each sync.
- **Saves** were once [put off by their bytes alone](cost-of-a-purchase.md#what-lost), which slowed a busy follower's return to diffs. Counting entries leaves a busy shard as it was.
- **A settle's long wait** is ended by any request that could need it. A read that follows a commit within 100 ms therefore waits for one replicated write, as one within 8 ms did.
  With other holds on the shard the wait stays 8 ms, since their decisions may be queued behind this one.
- **A survey is not reused** once the view has changed or a peer is suspected, so a node that is cut off says so as soon as before.
- **Damage in a log of 100 MB** is now found within two minutes, where it took half a minute. The state is scrubbed at least as often as before.

Side by side on two 8-core machines, at 25 a second, after a warm-up at 150 or 200. These are all the windows, of 30 s each. The first had two event loops in the stubs and the
others four, and during the last two the host took a tenth of the machine.

| | CPU ms | Wake-ups | p50 ms | p99 ms |
| --- | --- | --- | --- | --- |
| `5d74040b` | 35.0, 32.9, 28.7, 49.8, 45.0 | 295, 292, 295, 305, 329 | 5.4, 5.0, 4.2, 10.5, 9.6 | 10.1, 12.4, 8.9, 26.8, 30.2 |
| With the steps | 33.6, 29.2, 24.7, 44.1, 39.4 | 244, 233, 239, 246, 253 | 5.2, 5.0, 4.3, 10.0, 8.6 | 10.0, 9.2, 12.6, 24.5, 22.6 |

`7405249b` also has huge pages for the compiled code, and a purchase with fewer commands and entries. Side by side again, on one machine, in two windows at 25 a second and one at 200:

| | 25 a second: CPU ms | Wake-ups | Syncs | Packets | p50 / p99 ms | 200 a second: CPU ms |
| --- | --- | --- | --- | --- | --- | --- |
| `5d74040b` | 31.2, 35.8 | 288, 294 | 24.6, 24.3 | 78, 78 | 4.7 / 7.6, 6.2 / 15.6 | 13.7 |
| `7405249b` | 24.5, 25.9 | 201, 197 | 15.8, 15.5 | 61, 60 | 4.7 / 6.9, 6.0 / 15.2 | 10.6 |

**One side-by-side run failed its check.** Thirteen seconds into a cold start, with two clusters on one machine, six purchases stalled for about 2.5 s, and their keyed calls were sent
twice. That is allowed when a node is silent for 1.75 s, but the checker had been told of no fault. The nodes' logs were lost, so starvation is our reading and is not shown.

## What lost

**Sending entries at once to a bare majority** ([the patch](experiments/light-load/bare-majority.patch)). The other follower gets a batch with each heartbeat, or after 3 ms if
the commit is late. On 12 cores of a quiet 32-core machine, in turn, after 24 s of warm-up, with windows of 9 s:

| | 1,000 a second: CPU ms | p99 ms | Packets | 25 a second: CPU ms | p99 ms | Packets | Syncs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before the steps (`fdff8bb2`) | 6.10, 6.33 | 9.2, 11.1 | 39, 38 | 27.5, 24.8 | 7.3, 6.9 | 79, 76 | 25.1, 25.8 |
| After them | 6.34, 5.93 | 12.5, 10.8 | 35, 38 | 28.0, 21.4 | 10.4, 6.6 | 72, 71 | 22.6, 22.6 |
| And a bare majority | 5.37, 5.68 | 13.0, 12.1 | 28, 28 | 25.0, 25.3 | 10.2, 10.2 | 61, 60 | 19.5, 19.3 |

It saves a tenth at 1,000 a second, but the tail is longer, since a commit no longer takes the faster follower. And for up to 100 ms a commit is on two disks and not three.
The compilers were still at work in these windows, which is why the CPU at 25 a second says so little.

| Also tried, at 25 a second | Result |
| --- | --- |
| Each node kept on one core, or on two | The lanes' CPU was 19 to 21 ms, against 19 to 24. On one core the p99 was up to four times as long. |
| The C1 compiler alone, side by side | The lanes took 45 ms for 30. No compiler ran, but that saved only 4. |
| One lane, side by side | 40 ms for 44. |
| Huge pages under ZGC, which reach only the compiled code, side by side | The lanes took 2 to 15% less, in all nine windows from idle to 150 a second; the median was 9%. **This one was adopted.** |
| Huge pages for ZGC's heap as well | 9 and 14% less than with none, so no further gain, on a machine too disturbed to say much. |
| A fifth of the usual thresholds for the C2 compiler, side by side | The lanes took 18.5 ms for 19.8, in one window. It only brings the steady state sooner, and [a like setting cost at the peak](jvm.md#cold-starts). |
| The JVM's own limits on inlining, side by side | The lanes took 23.0 ms for 25.2, in one window, but compiling took six times as much in the first minute. |

Not built:

- **Quiescing idle groups**, as CockroachDB and TiKV do. Heartbeats are about 9% at 25 a second. But they are what finds a stuck lane, or one lane's broken link, on a node that
  still answers pings. Fewer of them would leave less of the 600 ms timeout for a pause.
- **Links from every lane to every lane**, to save the eleven hand-overs. We reckon 3 to 5%. A link that is seldom used recovers from a lost packet only by TCP's timeout of 200 ms.
- **Slower ticks on idle lanes** (3%), **a watchdog that sleeps** (1%), and **not waking a leader for its own sync** (2%). Each is a second mode for a small gain.

At 1,000 a second the [batch window](waking-less.md#resting) opens when the lanes use 35% of their cores, which is 4.2 ms a purchase. So a saving there first shortens the
window, and shows as a shorter wait. Only a longer wait, or fewer lanes, gets near 2.7 ms.
