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

**That left a gap of just over 1 s.** The price is that a lane has about 1 MiB of large requests in progress at a time; we did not measure bulk loading again.
About 40% of the flood's own transactions got a 503 and not a 429, probably because the router had asked their home twice.
Large answers, and small inputs whose programs write much, still count as one task.

## Taking the long tasks off the lanes

We logged every task of over 60 ms with its CPU time and samples of its stack. That showed causes that we had not guessed.

| What the log showed | What we changed |
| --- | --- |
| All twelve lanes parsed a 1 MiB body at once. Each needed 70 ms of CPU and took 600 ms, and most of those requests were then refused. | One thread for each node parses and checks large bodies (`BodyParser`). |
| A shard parsed the 1,000 values of a match three times, even if the channel was empty. | It validates them once, and otherwise parses a condition only when a tuple reaches it. |
| A quarter of the small transactions got 429, since one large commit alone filled the log's backlog. | A command counts as 1 MiB at most there. |
| The escrow made and dropped sums for each of 80,000 puts. | A large part's puts get sums only when another hold claims their tuples. |
| A settle took 0.3 to 0.7 s on the leader. Its save was too large to send, so both followers then stalled as long. | A large commit is applied in slices. |

### A commit in slices

| Option | Verdict |
| --- | --- |
| A lower limit on a commit | Rejected: it would refuse imports that work today. |
| Write the tuples lazily, when a channel is next used | Rejected on paper. Reads would change what the leader saves, and diffs need equal saves. |
| Send saves of up to 30 MiB to followers | Tried, and taken back. The leader's task stayed whole, and `DiffsTest` forbids packets that large. |
| **Keep the hold, and apply 2,048 puts with each further command** | Chosen (`LargeCommits`, format 6). |

What is not applied yet stays held, so the commit looks like one that is settled on one shard and not yet on the next. Readers already wait for that.
Only the puts on channels where the commit claims nothing are sliced. They only raise counts, so every state in between lies within the range for which
other holds were granted. The change feed joins the slices again. Once the decision is logged, no later message from the home can drop the hold.

**The first version was worse than none**, with a gap of 3 s. A commit is acknowledged before it is applied, so one client piled up many large holds, and followers
that fell 8 MiB behind loaded them all again and again. Now a large prepare waits until the earlier ones are applied, and a follower may be 32 MiB behind.

With the simulation's small budgets, a slice has 2 or 16 puts. 14,400 seeds applied 344,000 slices, and none failed. That build still sent the larger saves.

### Results

Three nodes on four cores, one shard, 15 to 20 s for each row. The two virtual machines differ: the slow one starts a cluster in 25 s, and the fast one in 10 s.
The first machine was slow early on and fast later. A cell has the longest gap, and the share of small transactions that committed within 1 s.

| Load | `5d74040b`, fast | With slices and the larger saves, fast | `5d74040b`, slow, with a profiler | `1e12d688`, slow, two runs |
| --- | --- | --- | --- | --- |
| 32 clients, transactions of 18,000 puts | 1.31 s, 99% | 0.20 s, 100% | 2.94 s, 68% | 0.73 and **1.20 s**, 98% |
| The same on 18,000 keys | 0.57 s, 100% | 0.37 s, 100% | 1.78 s, 70% | 0.51 and 0.41 s, 100% |
| 32 clients, reads of 100 queries of 1,000 fields | 0.63 s, 100% | not run | 1.31 s, 97% | 0.40 and 0.52 s, 99.5% |
| 32 clients, one match of 80,000 fields | 0.35 s, 100% | not run | not recorded | 0.11 s, 100% |
| Commits of 80,000 tuples, one after another | 0.75 s, 71% | 0.29 s, 100% | 1.62 s, 78% | 0.39 and 0.57 s, 100% |
| The same on 80,000 keys | 1.15 s, 56% | 0.39 s, 100% | 3.40 s, 40% | **1.68 and 1.47 s**, 88% |

## What still slows others

**The two figures in bold miss the target of 1 s.** We did not trace them. The last row may be due to followers that apply a prepare themselves, since its save is over 8 MiB.
Sending a large save in pieces would be the next step.

These are still one task each, bounded only by the 8 MiB of a commit:

- A prepare. For 80,000 keys it takes 0.2 to 0.6 s, mostly to read each channel's total.
- The worker's last step, and the home's append.
- Takes, and the puts on a channel where the commit also takes or claims something.

We read, but did not reproduce, two more costs. The ranges of one open commit are tested against the changes of *another*, and nothing bounds that product.
And a counter can be replaced between a leader's look at a prepare and its applying, which costs one scan.

## What held

Durations and backoffs of `Long.MAX_VALUE`; reasons, messages and names of 20 to 40 MB; counts beyond 2^53; exponents of 9,999; a take of 100,000 tuples;
15,000 takes that each name another field or value; 25,000 queries in one read; 100 workflows that each wait on 10,000 channels; ten with 9,999 timers each;
25,000 calls that are retried without backoff against a service that fails; and 300 workflows that poll. No gap was over 0.7 s. Pauses, migration, lists and resharding were not attacked.

## A second attack, on four shards

Somebody who had written none of the above sent floods that nobody had tried, each for 14 s. There were three nodes with four shards on six cores of a
machine whose load was about 25, so only large differences mean anything. The first rows are of `7242828b`, one run each.

| Flood | Longest gap, and share within 1 s |
| --- | --- |
| 300 readers of the change feed from its beginning; 10,000 that wait on a quiet channel; 3,000 on a busy one | 0.3 to 0.7 s, 100% |
| 2,000 filtered lists; 3,000 scrapes of the metrics; 10,000 requests for the cluster's state; 300 journals | 0.2 to 1.0 s, 100% |
| 30,000 long polls for one workflow; as many polls and cancellations of absent ones | 0.3 to 0.5 s, 100% |
| 300 inspections; 500 reads of 10,000 rows | 1.0 s, 99% |
| 500 reads of every key that match none of 200,000 tuples | 1.0 s, **94%** |
| 200 replies of 1 MiB, with a token that names no call | **1.7 s, 96%** |
| 200 clients that start workflows, each of which puts 10,000 tuples at one key | **14 s, 2%** |

The last row stopped everybody. Its inputs are small, so nothing counted as large. Their commits filled the log, and a full log refuses every start.
The earlier floods had also had only one shard, so the lane that gave the permits was the one that did the work. With four homes it is not.

So a commit over 32 KiB now joins the large requests at its worker, and its prepare joins them at its shard. A run that waits there drops its
staged tuples, and is replayed in its turn. The two builds then ran side by side, and the new one had also run once before, on a busier machine.

| | Before | After | After, earlier |
| --- | --- | --- | --- |
| The workflows of 10,000 puts | 12.6 s, 9% | **1.0 s, 71%** | **4.9 s, 30%** |
| 32 clients with transactions of 15,000 equal puts at one key | 12.0 s, 17% | **5.9 s, 40%** | **1.2 s, 73%** |

**That is better, and still misses.** A large prepare is one task of some tenths of a second, and a small transaction needs several turns of the same lane.
And each start is a flow of its own, so starts that prove costly are refused no sooner than cheap ones. A flow for each type of workflow would tell them
apart, but one flow gets only a quarter of a lane's limit, which would also cap the purchases.
