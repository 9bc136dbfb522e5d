# Suspicions

The outside review of ed741bd2 ended with suspicions that it had not proved. This is what became of each.

## Calls and the space

- **A consumer counts `no-match` against the tuple.** True, and [fixed](bugs/dead-letter-untried.md).
- **`Fermata-Workflow` does not encode `%`.** True, and [fixed](bugs/two-ids-one-header.md).
- **The cache of pages adds up over matches.** True, and [fixed](bugs/small-matches-add-up.md).
- **A once call that waits for a connection is sent after its workflow was cancelled.** Only for a second, since [bug 23's fix](bugs/23-late-calls.md). The call was recorded before the cancel, and calls that were made stay made. Judged by reading.
- **Two `read` entries of a transaction need separate copies.** True, and meant: its takes and reads are one join, in which no copy serves twice. The OpenAPI file now says so.
- **After 24 fields have been matched on, small counts on a further field need counters.** True: 33 of them abort a workflow as `too-costly`. It was fixed as [bug 95](bugs/95-indexes-are-never-given-up.md).

## Programs

- `availableCurrencies()`, `Charset.aliases()`, `MathContext.hashCode()` and the text of summary statistics are the same in a JVM with another language: `AllowlistTest` tries them.
- A stack overflow in a JDK class's initializer breaks that class as a forced stop can, and decides no outcome for the same reason ([bug 14](bugs/14-stop-breaks-a-class.md)). By reading only.
- A kept `Map.Entry` shows what was put after a `clear()`. Java leaves that open, and it is the same after a restore.
- A hash table does not find a list of enums by an equal list of Guava's: true, and open as part of [bug 20](bugs/20-resumed-programs-differ.md).

## Storage

- **A follower that never catches up fills the others' disks.** No longer, since [bug 44's fix](bugs/44-return-needs-double-disk.md): its log is trimmed once that is larger than the spare room. Judged by reading.
- **Without direct I/O, a restart after a failed sync counts the page cache as durable.** True by reading, and [fixed](bugs/gap-in-a-trusted-log.md).
- **A bad sector in the node's records or in `slow-workflows` keeps it from starting.** True, and [fixed](bugs/53-damage-ends-the-node.md).
- **A replica with a gap in its log can be merely unproven, and then be trusted.** True, and [fixed](bugs/gap-in-a-trusted-log.md).

## Rewinds

- **With over 64 reads in a row, a rewind lets a loser go before the winner has reached its call.** True, and fixed with [bug 9](bugs/09-rewind-flips-a-race.md).

## Triggers and splits

A tester of the core suspected these from reading. None was reproduced.

- **An empty first page was taken to mean that a trigger lists no runs,** which would let an outcome be purged too early. A slow read can end so. It now counts as unknown (`ListedRunsTest`).
- **A leader with a view from an earlier resharding could name a group that it does not know.** Dismissed by reading: `LeaderCache` checks the number.
- **After a consumer's channel is changed, an equal tuple could inherit the failures of another,** since `TupleSource.digest` leaves the channel out. This was not examined.

## Areas that had hardly been examined

A further reviewer, who wrote none of the code, spent under an hour on these. That found two bugs besides 95, and is no proof that there are no others.

| Area | How | Result |
| --- | --- | --- |
| The counter and its proxy | Read. `BusyCounterTest` asks on eight nodes in virtual time, fast enough for proxies, while voters are killed, cut off, slowed, wiped and drained, and packets are lost or repeated. 120 seeds gave 11 million positions, with 630,000 answers of proxies. | None came twice or out of order. The test catches `counter-without-write-back`. No twins, and no real processes. |
| The timestamp cache, shared reads | Only read, with failovers, splits, overlapping backups and forged cursors in mind. | Nothing found. |
| Workflows that keep starting two successors | Three real nodes with heaps of 1 GB on three cores, for up to five minutes, with a leader killed. | No node exited, about 30 MB stayed live, and other clients' puts all committed. A deploy without the starts ended it, once the backlog had run. With 1,000 successors each, other clients were [crowded out](bugs/96-many-successors-crowd-out-clients.md). |
| Tracing | Real nodes got 29 odd or malformed `traceparent`s and odd ids. Their collector echoed its credentials, sent garbage or endless bodies, or hung. | No node exited. No input or body was in a span, and no credential in a log. |
| The console | All its scripts but the charts and the cluster page were read, and ten hostile paths were asked for. | No injection. It [rounded decimals](bugs/console-rounds-decimals.md), which is fixed. |
| The Spring starter | Read. It got 14 hostile bodies, and eight spellings of a path with four wrong secrets each. | Nothing reached a bean without the secret, and no body caused a 500. |
