# Tracing, the audit log, and reloading certificates

## Span ids without storing them

A workflow's calls are sent by whichever node runs it, and its end is seen by whichever node leads its home, perhaps days later. All of them must name the same parent span.

| Option | Verdict |
| --- | --- |
| Keep an open span in the worker | Lost at every park and failover. Not built. |
| Draw ids at the start, and store them | Some 25 more bytes in the start, the wake and each grant of a call, and a new format. Workflows that a commit starts would need their own path. Not built. |
| **Hash the cluster's id, the workflow's id and the submitter's `traceparent`** | Chosen. Every node has all three. The same hash decides sampling, so nodes agree on that too. |

So tracing changes no record and no message. Calls are traced by a wrapper around the transport, which a node without a collector does not install; the core only asks
`Monitor.traces()` once for each workflow that ends. The price: an id that is used again, after its outcome has been purged, joins its earlier trace.

The SDK offers no way to give a span its id, so its `IdGenerator` reads a scoped value. We use the exporter's sender for the JDK, since the usual one brings OkHttp and Kotlin.

**The cost in time is not known.** We ran `fermata bench --rate 400 --warm-up 25 --duration 15 --keys 500` four times, on a machine that others were overloading (a load of 40 to 80 on 32 cores).
The two runs without tracing differ more from each other than from those with it, so they show only that no result was wrong. Repeat this on a quiet machine.

| Every workflow traced | CPU a purchase | Answer-to-ack p99 |
| --- | --- | --- |
| No | 7.4 ms | 155 ms |
| Yes | 6.0 ms | 272 ms |
| Yes | 8.1 ms | 66 ms |
| No | 9.0 ms | 8.8 ms |

The collector received 106 MB for about 28,000 commits, uncompressed: some 4 KB each.

## The audit log

**In files, not in the replicated log.** A replicated audit log would be in one place and survive a lost disk. But strangers could then write to Raft by sending bad tokens, and `vouch`, the action
that most needs a record, is used exactly when there is no majority. For the same reason an action does not wait for its record: a node with a stalled disk must still take a drain.

**Two files.** With one, a flood of bad tokens would rotate a deploy out of it within the hour.

**By role, not by route.** Whatever needs the admin role is recorded at the gateway, so a new route cannot be forgotten. A query is recorded only after a success, because a deploy that is refused
for a password in a service's URL would otherwise put that password on disk.

## Reloading

Polling contents was chosen over a signal and over `WatchService`. Secrets that a container platform mounts change through a link, and send no signal. Five small files a second cost nothing measurable.

Three things that the obvious version gets wrong:

- `cp` truncates a file before it writes. A reading in between would briefly un-revoke everybody, so two readings must agree.
- Loading the folder as a whole lets a half-finished renewal block a revocation. Each part falls back to its last good contents by itself.
- A check at the handshake never reaches a link that is already open, and nodes keep theirs for months. Each link checks its peer again when the trust has changed.
