# Retries, and services that are not polite

## The problem

Against an ordinary REST API, a purchase failed at once: 201 was a failure, and so was the first 429. An author's own
retry loop sent a new `Idempotency-Key` each time, so a payment could be made twice.

## Who retries

| Option | Verdict |
| --- | --- |
| A loop in the program | Each turn is a new call with a new key. |
| The sender, from memory | Needs no log entry, but a failover forgets the count and the `Retry-After`. |
| **The home, through its log** | Chosen. The sender reports a failed attempt, the call waits [on disk](after-commit-calls.md), and a worker claims it. |

So a retry costs two commands. In `bench unfriendly-suppliers` a purchase made 17.8 requests instead of 12, and took 27
commands instead of 12. The first two options were not built.

## The retry budget stopped a service that worked

At first every retry spent a token, and a success earned five, as in Finagle and gRPC. Those *drop* a retry that has no
token. We queue it, oldest first. A second reader asked what happens if a service fails the first two attempts of *every*
call, as test servers do. The burst of 200 tokens goes on second attempts, which earn nothing, and the first third attempt
waits behind all the other second ones, at two a second.

| 1,000 calls that each fail 2, 3 or 4 times, in virtual time | Ended after 16 s |
| --- | --- |
| Every retry needs a token | 0 |
| **The first ten attempts of a call that a branch waits for need none** | 1,000 |

The price is that a service which has just died gets several attempts at each call for five seconds, until it is found to be
down. It is found so only once a call has failed five times or for good, since a slow `Retry-After` could otherwise
cause the same stall.

Two earlier mistakes were of the same kind. Calls that always fail were the only probes, so one dead supplier could keep a
shared service down for ever; new calls now probe too. And a backlog of retries starved after-commit calls; they now take turns.

## A service that needs many attempts

A service that failed every call five times or more, for over 5 s, was still taken for down. Its two probes a second then went to held calls
first, whose first attempts always fail, and else to the whole backlog in turn. So no call got far enough to succeed.

| Option | Verdict |
| --- | --- |
| A higher threshold for "down" | Moves the stall to the next number, and spares a dead service later. |
| The newest retry first | Calls that always fail starve the others, and the index cannot be scanned backwards. |
| The most-retried calls before all sections of the queue | Built. They take half of all tokens, and so slow every other kind of call. |
| **The most-retried calls take every other turn of their own section, and of the held calls** | Chosen. The leader remembers 16 of them for each service, and none that has failed over 32 times. |

With 50 new calls a second, each failing 6 or 8 times with a `Retry-After` of 2 s, all 1,000 now succeed within two minutes of virtual time (`AwkwardServicesTest`).
A service that needs more than ten attempts for each call is still served only as fast as the retry budget allows, which is what the budget is for.

## What else that reading found

Each has a test in `AwkwardServicesTest` or `OddServicesTest`.

| Case | What happened | Now |
| --- | --- | --- |
| A 2xx of over 1 MiB | It became a 502: ten requests, and then `REFUSED` for a payment that was made. After a commit it was sent for ever. | It keeps its status. It is `UNREADABLE` if the record needs the body. |
| Over 8 KiB of response headers | "Not HTTP", so a once call was lost, and a keyed one was sent until its timeout. | 64 KiB are read. The 8 KiB that are kept count towards the workflow's limit. |
| A revoked OAuth token | Every call in flight failed with 401. | A keyed call gets one more attempt. A once call does not. |
| A handshake of over a second | A repeat that has waited so long is withheld, and it then backed off until its connection was closed as idle, each time. | It is decided again at once, and is no failure. |
| A slow token server | The wait for a token did not count towards that second, so a repeat could leave 10 s after it was decided. | It counts. |
| A service that only hangs | Timeouts were no failures: no log line, no metric, no backoff. | They count, if the attempt was under way. |
| `Retry-After` as a date | It was read by the node's clock. | It is compared with the response's `Date`. |

## The target is missed

`bench unfriendly-suppliers` at `0b850e2`, with 500 purchases a second, nodes on 12 cores, and 12 s each of warm-up and measurement:

| Answer-to-ack, in ms | Polite p50, p99 | Unfriendly p50, p99 | Ratio of the p99s; at most 2 is wanted |
| --- | --- | --- | --- |
| First run | 5.8, 12.1 | 7.2, 27.0 | **2.23** |
| Second run | 5.7, 10.0 | 5.7, 23.9 | **2.38** |

All purchases committed, and no call had two keys. At 60 a second, on a busy machine, the ratio was 1.15. We suspected the handshakes, which
run on the lanes (a hundredth of all requests drops its connection), the doubled commands, and a warm-up too short for the TLS code.

### The profile

These are async-profiler's CPU samples of all three nodes, one for each 5 ms, over 15 s late in each phase. They are of `20ee0463`, at 100 purchases a
second, with nodes and driver on four cores of an overloaded machine, so latencies there mean nothing.

| Samples | Polite | Unfriendly | Unfriendly, with both attempts |
| --- | --- | --- | --- |
| The lanes | 3,003 | 3,328 | 3,068 |
| Of those, scans of the call queue | 0 | **244** | 13 |
| Of those, TLS handshakes | 0 | 87 | 18, and 81 on their own thread |
| Of those, TLS records | 0 | 71 | 83 |
| The log's syncs | 724 | 817 | 785 |
| The optimizing compiler | 1,829 | 1,399 | 1,667 |

**The largest cost that retries add is the dispatcher's scan of the call queue**, which we had not suspected. While a retry is due, each change to the queue
opens a RocksDB iterator and seeks. That is 7% of the lanes' time, and handshakes are under 3%. The doubled commands are cheap: applying commands rose from 346 samples to 447.

The order changes under overload: at 250 a second on the same cores, scans had 101 of 3,560 samples and handshakes 223. Handshakes also cost seven times as much
in the first 5 s as later. And the compiler still uses about half a core while the benchmark measures, in both phases.

### Two attempts

1. [Keep the queue's first entries in memory](experiments/retries/queue-head.patch), in a write-through cache of at most 512 for each service and section.
   Its first version loaded all 512 at once, and `AfterCommitTest` refused that: a new leader made 2,136 reads, against a limit of 1,701. It now loads 64.
2. Also [move the handshakes off the lanes](experiments/retries/handshakes-off-lanes.patch), to one thread for each lane. An executor for Netty's `SslHandler`
   is not enough, since the JDK generates its key shares outside the delegated tasks, and that is nearly half the cost. So the patch begins the handshake on that thread too.

With both, the tests of calls and retries and 100 seeds of the simulation pass. Neither patch has a test of its own.

They were measured on five virtual machines of 8 cores (AMD EPYC, unequal in speed, under 0.2% of steal). Each ran a whole cluster, with
`--rate 120 --warm-up 12 --duration 12 --server-cores 0-5 --driver-cores 6-7`, ZGC with a soft limit of 2 GB, and a new seed. The builds took turns, in another order on each machine.
Runs that had not ended when our time did are left out. Every purchase committed, and every promise held.

| Build | Machine | Polite p50, p99, in ms | Unfriendly p50, p99 | Ratio | CPU ms a purchase: polite, unfriendly |
| --- | --- | --- | --- | --- | --- |
| `20ee0463` | A | 21.9, 792.1 | 16.4, 46.6 | 0.06 | 29.8, 26.9 |
| `20ee0463` | A | 15.5, 795.6 | 18.6, 49.3 | 0.06 | 26.0, 25.9 |
| `20ee0463` | B | 19.2, 216.7 | 26.8, 58.5 | 0.27 | 30.5, 31.1 |
| `20ee0463` | C | 21.1, 460.0 | 31.2, 65.8 | 0.14 | 31.7, 31.6 |
| `20ee0463` | C | 19.5, 77.7 | 21.6, 56.0 | 0.72 | 29.2, 30.0 |
| `20ee0463` | D, 40 s of warm-up | 26.1, 53.3 | 15.8, 47.3 | 0.89 | 24.2, 21.9 |
| `20ee0463` | D, 40 s of warm-up | 18.0, 39.5 | 19.1, 53.6 | 1.36 | 20.6, 21.4 |
| `20ee0463` | E, profiled | 24.7, 460.3 | 31.6, 78.7 | 0.17 | 31.0, 33.7 |
| `20ee0463` | E, profiled | 24.5, 72.8 | 33.7, 119.6 | 1.64 | 33.4, 34.7 |
| Attempt 1 | A | 16.0, 569.3 | 18.4, 56.3 | 0.10 | 26.2, 26.4 |
| Attempt 1 | A | 21.2, 329.0 | 18.6, 42.2 | 0.13 | 28.5, 27.7 |
| Attempt 1 | B | 25.8, 937.5 | 34.7, 87.0 | 0.09 | 31.3, 32.2 |
| Attempt 1 | B | 17.7, 492.8 | 24.5, 52.1 | 0.11 | 30.4, 31.5 |
| Attempt 1 | C | 17.6, 54.4 | 21.7, 49.4 | 0.91 | 29.8, 29.3 |
| Attempt 1 | E, profiled | 21.9, 69.2 | 33.5, 72.1 | 1.04 | 32.7, 35.7 |
| Attempts 1 and 2 | A | 12.4, 169.7 | 23.4, 52.1 | 0.31 | 26.1, 29.0 |
| Attempts 1 and 2 | B | 20.0, 782.8 | 33.0, 81.2 | 0.10 | 30.8, 32.8 |
| Attempts 1 and 2 | B | 18.3, 128.2 | 29.4, 64.5 | 0.50 | 29.1, 32.6 |
| Attempts 1 and 2 | C | 21.7, 468.2 | 25.6, 64.4 | 0.14 | 31.0, 31.8 |
| Attempts 1 and 2 | C | 19.3, 44.3 | 28.5, 62.6 | 1.41 | 29.6, 31.8 |
| Attempts 1 and 2 | D, 40 s of warm-up | 19.0, 62.0 | 9.5, 36.3 | 0.59 | 20.1, 20.8 |
| Attempts 1 and 2 | E, profiled | 19.6, 263.7 | 20.2, 40.6 | 0.15 | 32.9, 31.7 |
| Attempts 1 and 2 | E, profiled | 17.6, 54.3 | 28.2, 59.1 | 1.09 | 31.1, 31.8 |

| Median unfriendly p99 on A, B and C | `20ee0463` | Attempt 1 | Attempts 1 and 2 |
| --- | --- | --- | --- |
| In ms, with the range of five runs | 56 (47 to 66) | 52 (42 to 87) | 64 (52 to 81) |

**Both attempts remove the work that they aim at, and neither lowers the p99 measurably.** In E's profiles, scans fell from 262 and 232 of about 4,600
samples on the lanes to 14 and 19, and handshakes there from 113, 99 and 96 to 11. But runs of one build differ by more than the builds do. Only on D, after the long
warm-up, were the attempts ahead (36 ms against 47 and 54), and that is one run. So neither is merged.

**The low ratios do not meet the target.** In 14 of the 20 runs with the short warm-up, the *polite* phase had a p99 of 128 to 938 ms. Where we looked, that came from one or two
stalls, 15 to 22 s after the first approval. It happened with all three builds, and we have not found its cause. The polite phase always runs first, on colder nodes, which also
lowers the ratio. And these machines were several times slower than that of the first table, whose conditions we did not repeat.

We began at 250 a second, with one run on each machine, and gave that up because on three of them not every purchase committed:

| Build | Machine | Polite p50, p99 | Unfriendly p50, p99 | Ratio | All committed |
| --- | --- | --- | --- | --- | --- |
| `20ee0463` | A | 15.0, 33.7 | 32.0, 94.4 | **2.80** | Yes |
| `20ee0463` | E, profiled | 64.0, 166.9 | 54.5, 180.2 | 1.08 | No |
| Attempt 1 | B | 40.5, 130.6 | 41.8, 339.2 | **2.60** | No |
| Attempts 1 and 2 | C | 61.1, 183.7 | 38.7, 91.8 | 0.50 | No |
| `20ee0463` | D, 40 s of warm-up | 12.8, 32.0 | Stopped | | |

So the miss stands, and we know where the added CPU time goes, but not that it causes the tail. The stubs are not the cause at 120 a second: on A to D they posted 99% of approvals
within 2.5 ms of their time. The next step is to run both patches under the first table's conditions, with 40 s of warm-up.
