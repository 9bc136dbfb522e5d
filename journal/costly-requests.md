# Costly requests

**Problem.** No workflow or request may stop other purchases. The outside review's nine scripts all passed at `4b396e2`, in all 13 variants.
But they are samples, so we read the code for tasks and queues without a bound, and wrote a request for each suspect.

Each row is one run of three nodes with one shard, on four cores of a machine whose load was 30 to 50. Small transactions were sent
20 times a second. A cell has the longest gap in their commits, and the share that committed within 1 s.

## What stopped a shard

| Request | Before | After | Cause |
| --- | --- | --- | --- |
| One transaction with 19,000 takes on one channel | 19 s, 15% | 0.10 s, 100% | Sharing tuples among takes is quadratic, and transactions ran without the watchdog. Each new leader ran it again. |
| One with 14,000 tuples of equal hash | 9.9 s, 51% | 0.41 s, 100% | `"Aa"` and `"BB"` collide in protobuf's hashes too. |
| The same with keys | 0.46 s, 48% | 0.10 s, 100% | |
| A workflow that counts 4,000 ranges of 400 tuples | 13 s, 56% | 0.15 s, 100% | Each count fitted a slice, but a prepare judges all in one task. |
| One that counts 5,000 ranges and puts 50,000 tuples | 29 s, 1% | 0.13 s, 100% | Each put is tested against each range. |
| 10,000 puts, while 40,000 ranges are watched | 1.8 s, 87% | 0.23 s, 100% | The same. |
| 20,000 workflows that sleep 1 ms in a loop | 38 s, 45% | 0.63 s, **74%** | Accepted work always went before starts, and this work never ends. |
| Each workflow starts ten more | 2.4 GB of heap in a minute, garbage included | 0.3 GB live, flat | Every promised start was held in memory. |

## What we changed

- **A transaction is a program like any other.** It runs under the watchdog, and moves to a sandbox. If it runs away there, it is aborted, since
  nobody could repair it. That can take longer than its request waits. A limit on the number of operations would have refused large honest imports.
- **A shard refuses claims that are too costly together**, before the log, and the workflow ends as `too-costly`. Only the shard knows
  how large a channel has become. Judging a prepare in slices would be kinder, but it is one command of the log.
  A refused prepare is `BUSY`, and a refused check also says `held_up`, so that a node of the last version retries and never takes it for a yes.
- **A worker counts comparisons** before it sends claims and changes (`ComparisonCost`). That covers every hash map behind it at once.
  Protobuf's hashes cannot be seeded, and tree maps in all those places would slow each purchase.
- **Watches are counted in slices.** A channel keeps 64 counters, so the 65th watched pattern made each put scan the whole channel. Now the counter is built again first.
- **A workflow that has appended over 32 times takes turns with the starts**, in one flow with all others like it.
- **Parents wait on disk** once their type has 32 MiB of child starts in memory.
- **A body over 32 KiB is parsed in its turn**, as a read is served, and a match has at most 1,000 fields.

## Floods of large requests

In these, 32 clients each send requests of about 1 MiB without a pause. The scheduler counted tasks, and each of these takes some 0.1 s at each of several steps.

| | Transactions of 18,000 puts | Reads of 100 queries of 1,000 fields |
| --- | --- | --- |
| Counting tasks | 10 s, 17% | 13 s, 22% |
| Permits weighted by size and held until the answer, then a pause as long as the request took (load 79) | 1.9 s, 71% | 20 s, 18% |
| **The pause as long as the lane was blocked; no rise of the limit; large queries sent a few at a time** (load 40) | **1.2 s, 89%** | **1.8 s, 95%** |
| The same, on four quiet cores | **1.1 s**, 99.5% | **1.2 s, 98.7%** |

Requests over 32 KiB are one flow, in which each counts as one task for every 32 KiB. That holds at the node that is asked, at the home and at the worker.
Size alone is a poor measure of cost, since one long string is cheap. So a permit also measures how late its lane runs, and keeps its place for that long after its release.
The flood of reads needed more: a shard parses and validates a query before its scheduler sees it, and each read sent 64 at once.

**The gap is still just over 1 s.** The price is that a lane has about 1 MiB of large requests in progress at a time; we did not measure bulk loading again.
About 40% of the flood's own transactions got a 503 and not a 429, probably because the router had asked their home twice.
Large answers, and small inputs whose programs write much, still count as one task.

## What still slows others

| Request | Gap, and share within 1 s | Why |
| --- | --- | --- |
| 32 clients that read one match of 80,000 fields | 22 s and 17% at first; **1.4 s and 84%** before the weights, and not run since | They are refused, but only once they are parsed. |
| The same with numbers of 990 digits | 1.0 s and 91% at first; 0.9 s and 99% before the weights | |
| Commits of 80,000 new tuples | **1.6 s, 82%** | A settle is one task. The limit of 8 MiB is its only bound. Weights do not help against a single task. |

We read, but did not reproduce, two more costs. The ranges of one open commit are tested against the changes of *another*, and nothing bounds that product.
And a counter can be replaced between a leader's look at a prepare and its applying, which costs one scan.

## What held

Durations and backoffs of `Long.MAX_VALUE`; reasons, messages and names of 20 to 40 MB; counts beyond 2^53; exponents of 9,999; a take of 100,000 tuples;
15,000 takes that each name another field or value; 25,000 queries in one read; 100 workflows that each wait on 10,000 channels; ten with 9,999 timers each;
25,000 calls that are retried without backoff against a service that fails; and 300 workflows that poll. No gap was over 0.7 s. Pauses, migration, lists and resharding were not attacked.
