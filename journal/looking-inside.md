# Looking inside: run the journal again

## The problem

The usual complaint about systems of this kind is a workflow that is stuck with no explanation. We
wanted to show what each branch waits for, and at which line. But a parked workflow is only bytes in
its home: a journal of verbs and digests, and a call table whose requests are dropped once they are
accepted. It has no lines, no patterns and no staged effects. And looking must not cost a purchase a
log entry or a store write.

## What a branch waits for

| Option | Verdict |
| --- | --- |
| Write a summary with every append | Rejected on paper. Every purchase pays, on three replicas, for a page that almost nobody opens. |
| Ask the worker | Rejected on paper. It forgets a parked workflow after 30 s, and those are the ones that people ask about. |
| Read the checkpoint | A purchase has none, since it ends long before 1,000 events. |
| **Fetch the history and run it again** | Chosen. It costs nothing until somebody looks, works for workflows that have ended, and gives lines, requests and effects that were never stored. |

`TracedReplay` makes the interpreter's own moves, and stops before the first one that would add an
event. Going on would be wrong, and not merely early: when a workflow is cancelled its open calls are
answered `CANCELLED`, and the program would be shown reacting to something that it never saw.

The same class is `fermata replay` and the test kit's `Recording`. A journal holds no puts, so new code
that puts something else would replay without a murmur. Hence the old program, which is in the export,
is run too, and the staged effects of the two are compared.

The price is that the timeline is in events and not in time, and that it can be 2 s behind a worker that
has not parked yet. Resumes and rewinds leave no trace in a journal, so the workflow's record, which is
written anyway, keeps the last 32.

## Lists

An index by state or type would add writes to every start and every end. Instead a leader reads at most
250 records or 1 MiB for a page, lays its unsaved workflows over them, and says how far it came; the
gateway merges the shards' pages only up to the nearest such point. Running workflows are found through
the agendas, which a new leader needs anyway. So pages can be empty, and there is no "newest first".

## Measured

All on one shared machine with a load of 40 to 47 on 32 cores, so the times are upper bounds at best.

| What | Result |
| --- | --- |
| Every workflow of one demo, exported and replayed: 291 committed, 55 aborted, 3 running; 76 had been resumed and 40 rewound | 349 of 349 as recorded |
| Inspecting each of them over HTTP, on nodes without the optimising compiler | p50 10.8 ms, p99 59.6 ms |
| The nodes' Java samples at 300 purchases a second that were in `HomeMetrics`, which counts rates, latency and hot channels | 20 of 2,301, or 0.9%; 8 of them for the hot channels |
| The dashboard's 18 queries, in a real Prometheus that scraped the demo | all gave data |
| Two of three nodes killed | `FermataShardWithoutLeader` was firing at the first look, some 40 s later |

A benchmark before and after could not have shown 1% on that machine, so the profile stands in for it.
The dashboard has not been opened in Grafana itself.

## Wrong guesses

**"Line numbers survive the rewriter, so a debugger will just work."** Breakpoints did. But asked for
the variables, `jdb` threw `InconsistentDebugInfoException`. A resumed frame gets back only the locals
that it will read again, while the class file still lists the others, and a debugger reads them all in one
request. Filling them with zeros would have shown false values, so a replay loads the program with frames
that keep every local. Nodes do not.

**"The view says which nodes are down."** Only while the control group has a majority. With two of three
nodes killed, `status` showed all three as up, and 0 workflows running on shards that nobody could ask. A
node none of whose replicas answers is now shown as silent.

**"A resume belongs at the event where it happened."** Not once a rewind has cut that event away: it was
shown after the rewind that followed it.

## The console in trouble

A trial as a new user found the console all green for a minute while its node was frozen, silent about a read-only cluster, and unreadable in a narrow window.

| Fault | What lost | What was done |
| --- | --- | --- |
| A frozen node | A short timeout on every request. A read without a majority rightly takes 10 s, and an inspection 20 s, so it would blame a healthy node. | Every page asks `/v1/cluster` each 2 s. That answers within a second whatever is down, so 4 s of silence is this node's fault. The same answer says read-only, restoring and no majority. |
| A link that loses clicks | Drawing less often, which only makes it rarer | `patch` keeps the nodes that are there |
| `10.50` shown as `10.5` | Comparing significant digits, as before | A number keeps its text whenever a double would spell it otherwise. The one answer with measured fractions is parsed plainly. |
| A narrow window | Scrolling sideways, which hides "Waits for" | A row becomes a paragraph whose cells name their headings |
| More, after the snapshot has expired | Going on from the same key in a new snapshot, which would mix two | All rows are read again, and the page says so |

`ConsoleInTroubleIT` runs in Chromium and, as `FirefoxIT`, in Firefox. Firefox needed no change to the console.

## When a workflow ended

Shard time is no wall time, and a worker dates only the appends that have calls. Using that date was a wrong guess, which gave no end to a workflow that ends after a sleep. So the home's leader dates each command that may end a workflow.
The status keeps the difference from the start, in two to six bytes. Its cost to a purchase was not timed.
