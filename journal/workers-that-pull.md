# Workers that pull

## The problem

Every step with I/O had to be an HTTP server that the nodes can reach. In a trial, a job queue made by hand from labels and messages had 1,438 refused claims for 300 jobs.

Two demands make this hard. A service's calls are spread over all shards, since each lives with its workflow. And a claim that is sent again, to any node, must get the same calls,
although no node can tell a repeat from a first try, and the first try may still be alive on a frozen node.

## Where the tries of one claim meet

Only the last was built. The others lost on paper, so they have no numbers and no code.

| Option | Why it lost |
| --- | --- |
| The claim's id picks one shard, and the claim waits there | One write, but an idle worker sees the calls of one shard only. |
| Each claim asks every shard for its earlier leases, and then takes from any | A read on every shard for each claim. And a first try that lingers can lease a call after the repeat has looked, which loses a once call. |
| Calls are copied to a queue on another shard, as in Temporal's matching service | A second copy of each request, and of the rules for cancels, timeouts and restores. |
| A broker for each claim id | Every shard polls every other, and each new call wakes all brokers. |
| Homes only say that they have calls, and the broker then takes them | One more round trip, and a claim gets the calls of one home, so batches stay small. |
| **One broker for each service, to which homes offer calls by name** | Chosen. |

The broker is the shard that the service's name hashes to. It polls every home. A home's dispatcher answers such a poll exactly where it would have woken a worker, so limits, rates, backoff and the order of
sections are the old code. The broker logs which calls a claim gets. The node with the worker's connection then sends each home an ordinary reclaim, whose nonce comes from that record, and waits at the
ordinary gate for the archive. A repeat reads the record and sends the same reclaims.

A lease is an `Owner` without a node. Its end is the loss of a sender, so once and keyed calls, key lifetimes and restores needed no new rule. The simulation showed that at once: its first two
failures were jobs that never ended, and the one that we traced had rightly paused as `key-expired` after a jump of the clock. The load lacked an operator.

## What looked right and was not

- **"If the chosen calls are gone, wait for others."** A try that froze after the record was written finds them gone because its own repeat has finished them, and would lease new calls for nobody. So only a request that
  has been the sole asker may go on to another round.
- **"An empty answer needs no record."** A try that a failover resends after its repeat has ended empty would get calls. So an empty claim costs a log entry too.
- **"Hand calls back if the gate closes", as a pushing sender does.** Another try may have delivered them, and a once call would go out twice. The claim gets 503, and the lease runs out if nobody repeats it.
- **"Take from whichever home answers first."** With slow workers that is always the broker's own shard. Homes whose offers were given back are now asked in turn.
- **"A claim needs the role `submit`."** Then whoever submits a purchase could claim its approval. `work` is a role apart.
- **"A restored cluster may honour a repeated claim."** It would hand out a deed without the pause that a restore demands. The lease's number now depends on the cluster's id.

## Measurements

All are single runs on a machine that was busy with other work: three nodes on five cores, and the driver on one. They show counts and orders of magnitude, and no more. A purchase has twelve calls.

`./fermata bench --calls WAY --rate 600 --warm-up 40 --duration 10 --then 20`

| | Pushed | Pulled | Pulled, with one workflow's answers in one command |
| --- | --- | --- | --- |
| Commands a purchase | 9.8 | 25.2 | 15.9 |
| Packets | 32 | 65 | 48 |
| Bytes between nodes | 36 KB | 53 KB | 51 KB |
| Allocated | 433 KB | 758 KB | 690 KB |
| CPU | 4.4 ms | 5.2 ms | 5.4 ms |
| Answer to ack, p50 and p99 | 6.2, 34 ms | 9.2, 44 ms | 13.2, 75 ms |
| Submit to first call at 600/s, p50 | 11 ms | 24 ms | 36 ms |
| The same at 20/s | 3.9 ms | 6.1 ms | 8.3 ms |

The last column was taken later, with other changes in the build and other work on the machine. Sharing a command cut the counts, but its time and CPU were no better, and these runs cannot say why.
An idle worker has its call within 10 ms of the submission, at the median, in both runs.

**The aim of 80% of the pushed rate is not shown.** CPU gives 82 to 84%, but at this rate much of it is fixed cost. Allocation gives 63%, and the truth at the peak probably lies between. Nobody has searched for the highest rate.

`./fermata bench pulled-backlog --scale 0.5 --rate 300 --warm-up 12 --duration 36`, with 500,000 calls waiting:

| | Live heap, against before the calls | Drained at | Calls that came twice |
| --- | --- | --- | --- |
| The stubs claim without bound | 26 MiB less | 9,700 calls/s | 21,706 |
| They claim only while under 4,000 answers are owed | 13 MiB less | 13,600 calls/s | 0 |

The first run failed its check. The repeats that we looked at came 10.4 s after their first attempts, which is the lease, and a node logged that it had refused answers for overload. Reclaims bypass a lane's scheduler and posted answers
do not, so an overloaded cluster goes on granting leases while their answers wait. The three clients count a call until its answer is taken, and send heartbeats until then. The stubs did neither.

### On a quiet machine

One run each on 188623ab4, with three nodes on 12 cores, nine shards, and 7 s at each rate.

| Offered a second | Pushed: committed, p99 in ms, CPU in ms | Pulled |
| --- | --- | --- |
| 2,000, just after 30 s of warm-up | | 3,224, 4,866, 2.90. It was still working off the warm-up's backlog. |
| 2,600 | | 2,566, 30, 3.45 |
| 3,000; 3,200 | 3,005, 19, 2.72 | 3,189, 55, 2.96 |
| 4,000 | 4,028, 42, 2.22 | 3,025, 2,486, 3.28 |
| 5,000 | 5,028, 70, 2.02 | |

**The aim of 80% is missed.** Within a p99 of 50 ms, about 3,100 stand against about 4,300, which is 72%. At saturation it is about 63% or less, as allocation had suggested. At 20 a second an idle worker had its call
5.4 ms after the submission, at the median, which meets that aim.

### A million waiting calls

`./fermata bench pulled-backlog --rate 100 --warm-up 10` ran once at full size, with three nodes and the driver on two cores. While a million calls waited, the nodes' live heaps together had grown by 24 MiB, or 25 bytes a call, and their disks by 648 bytes a call.
All 50,000 purchases then committed, and no call came twice.

### The stubs' window was a limit

The stubs keep three claims of 250 calls open for each service. A claim takes two replicated writes in a row, which we estimate at 25 ms under load. That allows 30,000 quotes a second, or 3,000 purchases, which is about where the pulled rate had stopped. Pushed calls have no such window.

Each column is one run, with three nodes on 12 cores of a machine whose other cores were busy, nine shards, and 7 s at each rate. Both have new calls offered from memory. They differ in other commits too, and the first had less warm-up at a higher rate.

| Offered a second | Three claims: committed, p99 in ms | [Twelve claims](experiments/crowds/more-claims.patch): committed, p99 in ms, CPU in ms |
| --- | --- | --- |
| 2,600 | | 2,613, 149, 3.58 |
| 3,200 | 2,148, 3,017 | 3,222, 95, 2.90 |
| 3,600 | 3,117, 1,473 | 3,585, 155, 2.94 |

In a profile of the first run the lanes were idle for 45% of the time. So a part of the gap is the benchmark's, and a busy service needs more claims open, or larger ones. The stubs stay as they are, since the fault tests use them too.
**The aim of 80% within a p99 of 50 ms is still not shown.** Neither run met that p99 above 1,500 a second.
A pushed run of the second one's build, a quarter of an hour later, had p99s of 56, 47, 67 and 53 ms at 2,600, 3,200, 4,000 and 4,600. At 2,600 and 3,200 it took 3.36 and 2.74 ms of CPU, so pulling cost 6% more, and doubled the p99 or worse.

**New calls are now offered from memory** (`UnofferedCalls`), while a home has at most 1,024 that wait. Dispatching was 5.2% of a profile before, on one lane at 300 a second, and 1.7% after, on three nodes under overload. Those two do not compare well, and the change's own gain in rate was not measured.

## Admission

| Where a claim could wait | Verdict |
| --- | --- |
| At the node that has the worker's connection | It does not know which homes are behind. |
| Each reclaim, at its home | A renewal that waits can lose its lease, an offer that waits lapses, and each would hold a permit until it is replicated. |
| **The broker's poll, at each home** | Chosen. Every batch of offers needs a new poll. It passes the queue behind the answers, and holds no permit. No lease exists yet, so none can suffer. |

The first two lost on paper. The answers of old workflows have a queue of their own, so a poll passes both.

We first queued the poll only in the class below answers, and took that for enough. But the answers of old workflows are one flow, and a flow that has used its share waits while lower classes pass.
With [stubs that claim without bound](experiments/unbounded-stub-workers.patch), `pulled-backlog --scale 0.1` on two cores then still repeated calls, and answers timed out in the queue.
With the poll in that very flow, the same command repeated none of 105,304 calls. That is one run each. A home still cannot see answers that wait inside a worker.

## What stands in the way

- Each pulled call is put into the queue's index and deleted again.
- There is one reclaim for each workflow and claim. One command for all of a claim's workflows at one home would save about three of the six further commands.
- One lane chooses all calls of a service, and a service's claims wait while that shard has no leader. A fixed number of brokers for each service would need homes that keep several polls.
- A claim whose only calls are at a home without a majority gets 503 until that home is back, and a worker that repeats it does nothing else meanwhile.

## The packages

The three clients share one set of cases, in `sdk/conformance`. Each language has an adapter of about 150 lines that reads commands as JSON, and proxies in front of real nodes lose responses and refuse requests.
The TypeScript types of requests and statuses are generated from `openapi.yaml`. The retry loop is written by hand, since no generator knows when a refusal proves that nothing happened.
Neither package yet asks a workflow's home first, or posts its answers in batches.

While a request waits, they probe its node, and leave it after 1.5 s of silence. The last try of each round is not watched, so a link that is too slow for probes still serves.
In Python we first used `asyncio.timeout`, and its `CancelledError` escaped from inside httpx, probably since anyio 3 leaves a task's count of cancels raised. The request now runs in a task of its own.
