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
cause the same stall. A service that fails every call five times or more, for over 5 s, still causes it. Serving the newest retry
first would mend that too, but lets calls that always fail starve the others.

Two earlier mistakes were of the same kind. Calls that always fail were the only probes, so one dead supplier could keep a
shared service down for ever; new calls now probe too. And a backlog of retries starved after-commit calls; they now take turns.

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

All purchases committed, and no call had two keys. At 60 a second, on a busy machine, the ratio was 1.15. The cause has not
been profiled. The suspects are the doubled commands, a warm-up too short for the TLS code, and the handshakes, which run on
the lanes: a hundredth of all requests drops its connection.
