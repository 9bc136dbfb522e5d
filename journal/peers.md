# A yardstick: Restate and DBOS under our own driver

`./fermata bench --peers` has to give ratios that a maintainer of either peer would accept. The method is in
[docs/performance.md](../docs/performance.md); this is why it is so.

## Where we started

An earlier experiment had measured the peers with a driver and stubs of its own, in JavaScript, on 12 cores of a shared
machine, in windows of 20 to 30 s:

| | Restate, 3 nodes | Restate, 1 node | DBOS, synchronous standby | DBOS, no standby |
| --- | --- | --- | --- | --- |
| Sustained a second, p99 within 1 s | 300 | 600 | 320 | 350 |
| CPU a purchase | 33.5 ms | 16.0 ms | 30.6 ms | 28.6 ms |
| Answer-to-ack p50 at 25 a second | 58 ms | 32 ms | 12 ms | 8 ms |

Only the first and third survive the loss of a machine, so those are the peers. Their settings come from that experiment,
in which fewer partitions, fewer threads and less bookkeeping gained Restate nothing clear. It found no Temporal server
to install, and no DBOS datasource package that worked with SDK 5.3.0, which is why the settlement is one idempotent SQL
function in a step.

Those figures can't be divided by ours. That driver timed an approval from when it was sent and not from when it was due,
its calls were bodiless GETs, and it had 11 of them, since nobody asked the approver. Expect the peers to look a little
different here.

## One driver for three APIs

| Option | Why not, or why |
| --- | --- |
| A driver for each system | Two clocks, two arrival processes, two definitions of a window: the ratio would compare harnesses. |
| A proxy that gives each peer Fermata's API | It adds a hop to their latency, and CPU that is either wrongly counted or wrongly left out. |
| **Rewrite the path in the client** | Chosen. `ApiPaths` is two methods, and Restate is reached at its own ingress. DBOS has no HTTP server, so its workers serve our paths. |

Fermata's clients submit and then wait, perhaps at another node. A DBOS worker that doesn't run a workflow can only poll
for its result, which would have been a handicap of our making. So a peer answers the submission with the outcome. For
the same reason Restate's approval is an awakeable, which its ingress resolves itself; the experiment's durable promise
needed a second invocation.

The driver resends after 0.8 s without an answer to its pings, whatever the system. For a peer that can deepen an
overload, but only in a trial where a process has already stalled for most of the 1 s allowed.

## HTTP/2 to the stubs

Fermata calls over HTTP/2, and the experiment's peers used HTTP/1.1. We feared that Node's HTTP/2 client would cost them
more. It costs less. CPU for one call, in one warm Node process with 44 calls in flight, alternately, on a busy machine:

| | Three runs |
| --- | --- |
| `node:http2` | 78, 66, 93 µs |
| undici, HTTP/1.1 | 93, 99, 110 µs |

So all use HTTP/2. Either way, twelve calls are about 1 ms of a peer's 30. `--calls http` switches all three.

## Choices that would have flattered us

- **Reads at a fixed rate.** The first version made 10 reads a second of every system. That is a ten times larger share of
  a peer's work than of ours, and a read costs Restate three invocations. Now there is one for every 20 purchases.
- **The calm trial last.** An overload leaves compaction or dead rows behind, so the gentle trials go first.
- **Counting living processes.** PostgreSQL's backends end when a pool closes a connection, and their time would vanish from
  one reading but not the other. The times of ended children are counted with their parent's.
- **A second try for a rate that just missed.** There is none. One pause can therefore cost a system up to a stride, which
  is likelier under a limit of 50 ms than of 1 s. Every point is printed, so such a run can be recognised.

## Fitting into twelve minutes

An overloaded peer takes far longer to clear a backlog than to build it. With three busy cores and 160 purchases a second
offered, DBOS's median wait reached 17 s. So a trial stops as soon as the system is 4 s behind, and the search begins at
the rate we expect and first strides by only a quarter. Both peers' books were right after those overloads.

Filling Restate's 20,000 accounts by invocation took 41 s on three busy cores, so each now has plenty from its first use.

A window of 12 s with a limit of 1 s can pass a peer that falls behind by a few percent. That errs in its favour.
