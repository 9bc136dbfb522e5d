# Delivering calls after a commit

## The problem

An after-commit call was dropped for good on one 503, with no log line, and so was one whose service had no address. The guide
sends every real-world action there. The fix must also bear an hour's outage at 1,000 commits a second: 3.6 million calls.

## Where a call waits

| Option | Verdict |
| --- | --- |
| A timer for each call in its sender | Memory and takeover time grow with the backlog. With a backoff of 10 s, an hour's backlog makes 360,000 attempts a second. Not built. |
| **One index at the home, by service and due time** | Chosen: a transactional outbox. The commit's own command writes the entry. A leader keeps only counts, and reads the next few entries when the [retry budget](retries.md) allows. |

Retries, calls over a service's limit and notices of cancellations use the same index. A workflow is not purged while it has an
entry. A status that is not retried keeps the call as `failed` until an operator resends or discards it.

## What an outage costs

`bench service-outage` at `0b850e2`: 1,000 workflows a second each commit one call, beside 500 purchases a second, with nodes on 12 cores.

| | Outage of 60 s | Outage of 30 s |
| --- | --- | --- |
| Attempts a second: calm, and in the outage | 1,011 and 42 | 1,009 and 68 |
| Commands a second | 9,521 and 7,593 | 9,666 and 7,661 |
| Megabytes of log a second | 18 and 29 | 19 and 27 |
| The purchases' p99, in ms | 12.3 and 9.3 | 12.6 and 9.1 |
| The backlog, and the time to deliver it | 60,045 in 2.4 s | 29,909 in 2.1 s |
| The purchases' p99 meanwhile, in ms | **45** | **26** |

No call was lost. The outage itself slows nothing, since a call that waits makes no commands. We have not explained why the log's bytes rise
while its commands fall. An hour was not run; `AfterCommitTest` shows that attempts, commands and a new leader's reads do not grow with the backlog.

**Catching up misses our own target** of twice the calm p99, at 3.7 and 2.1 times. The backlog is sent as fast as the log takes its claims, up
to 25,000 calls a second, and an hour's would take over two minutes so. The claims should give way to purchases on their lane. They do not yet.
