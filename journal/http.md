# HTTP beneath the framework

**Problem.** A purchase is fifteen HTTP exchanges: twelve calls, a submission, a wait and an approval. In a profile of one node at
2,000 purchases a second, HTTP was 15.5% of the CPU without the gathered writes' system calls, and 20% of the garbage. Almost
none of that was parsing. For each call Vert.x made a stream with a queue of its own, two maps of headers and a dozen futures, and
Netty's writer two buffers and three promises a frame. A wait kept its share of that alive for a second. The interpreter
with its JSON was another 10.6%, and 24% of the garbage.

In a node this code runs about five times slower than in a loop of its own, since it always finds its caches cold. So we
looked for fewer objects and layers, not for faster ones.

## The options

| Option | Verdict |
| --- | --- |
| Tune Vert.x further | We had already reached into its pipeline twice, to gather writes and to silence failed ones. The rest is its design. |
| Netty's `Http2ConnectionHandler` | Not tried. The promises, the flow controllers' state for each stream, and the visits to every open stream that had [stalled a lane](bugs.md) are all in that layer. |
| **Netty's codecs, and our own table of streams** | Chosen. Netty reads frames, codes HPACK, parses HTTP/1.1 and does TLS. We write nine-byte frame heads and count windows. |
| Our own HPACK or JSON parser | Not built. They are 1.4% and 2.1% of what is left, and are where strangers' bytes arrive. |

What makes it cheap:

- All that a turn says on a connection goes into one buffer, and leaves in one write with no promise.
- A stream is one object. Its window is kept as a difference from the initial one, and a stream that cannot send is in no queue,
  so nothing visits all streams but a close, a GOAWAY and a wider initial window.
- Keys and tokens stay out of HPACK's table, which they only churned.
- A request drops its headers when its body has ended, so a wait holds little more than its path.
- Services at one HTTP/2 address share a connection. Over HTTP/1.1 each keeps its own, so that one that hangs cannot take the others' sockets.

A stream that the server refuses, or leaves out of its GOAWAY, must not have been acted on, and most clients send it again.
But that is only the server's word: in `OddServicesTest`, Vert.x hands a request to its handler and then disowns it. A second
charge is worse than a `lost`, so we report it as broken, unless the operator has marked the service's URL with
`#believe-refusals`. Then it is offered again, at most eight times in all, and never once an answer has begun.

## What it gained

The relay has a purchase's exchanges and nothing else. Here it is on Vert.x and on the new code, on 12 quiet cores, one run of 5 s each
([Drive.java](experiments/http/Drive.java)). The new relay also builds its bodies more simply, which flatters it a little.

| Calls | Rate | CPU ms a purchase, before | After |
| --- | --- | --- | --- |
| HTTP/2 | 3,000 | 0.537 | 0.229 |
| HTTP/1.1 | 2,000 | 1.403 | 0.560 |

In the last run the cold relay opened more connections than a process may have, during its warm-up; it is bounded lower now.

In a whole cluster we measured only the first step, the calls: three alternating runs each at 1,500 a second, on 12 cores of a quiet machine.

| | CPU ms a purchase | Answer-to-ack p50, ms | p99 |
| --- | --- | --- | --- |
| Before (`5ae8a45`) | 5.53, 5.57, 5.44 | 10.0, 9.5, 8.5 | 43, 20, 24 |
| After (`678d8f8`) | 5.35, 5.15, 5.29 | 8.2, 7.4, 8.1 | 21, 20, 25 |

That is 4%, where the profile had promised about twice as much, and nothing that shows in the p99. Our guess is that a lane with
time to spare spends some of it on more and shorter turns, as [speed.md](speed.md) found before.

In a later profile, at 3,000 a second and with other work done meanwhile, HTTP is 8.2% of the CPU with all its writes, and 8.3% of
the garbage. A quarter of that CPU is the kernel sending. Sharing a connection was not measured alone.

## The interpreter

One purchase with ten suppliers, in a loop of its own:

| | Bytes allocated | Bytes kept while it waits for its approval | µs, on a busy machine |
| --- | --- | --- | --- |
| Before | 113,992 | 6,571 | 60 to 74 |
| After | 82,512 | 5,395 | 52 to 66 |

Values are spelt straight into bytes, with no tree between. Events that are not yet drained wait as bytes. A record of strings and
numbers is known by its class never to change, and the search for what a fork may share is made once for all of a `forkEach`.
The old and the new writer gave the same bytes for 200,000 random values, which matters since tuples are found by them.

**This is a miss.** We meant to halve it, and the times overlap. It is now 13.9% of a node's CPU, more than HTTP, and its largest piece,
parsing JSON, is 2.1%. A cheaper tree for parsed JSON looked promising and was not built: the maps are a quarter of what parsing allocates, and the
rest is Jackson's parser and the strings. A purchase's input is still parsed three times.

## The driver

The stubs take twelve of the fifteen exchanges, so the benchmark would have reached its limit before the system did. Driver and
stubs on four cores, against the relay at 5,000 a second, one run of 7 s each:

| Stubs on | Collector | Cores used | Answer-to-ack p50 / p99 / p99.9, ms |
| --- | --- | --- | --- |
| Vert.x | ZGC | 2.98 | 719 / 2,716 / 2,941 |
| the new code | G1 | 1.87 | 0.34 / 28.3 / 85.4 |
| the new code | ZGC | 2.00 | 0.37 / 2.7 / 5.3 |

So every `./fermata bench` now gives the driver ZGC, as only the comparison with the peers did before. **Earlier p99s of plain runs
include the driver's own pauses.** The driver's client stays on Vert.x, though it is over a quarter of the driver's CPU: that way the
fault tests still talk to the gateway through other people's code.

## What it costs, and how it was checked

The module `http` is about 1,650 lines that Vert.x used to keep for us, HTTP/1.1's pipelining and the upgrade to HTTP/2 included.

- `ServerTest` and `OddServicesTest` set it against the JDK's client, both ends of Vert.x, and raw bytes. By hand it met curl, nghttp
  (tiny windows, padding, trailers, continuations) and h2load. No conformance suite was run.
- The fuzz target `sessions` found one bug in its first 45,000 inputs ([bugs.md](bugs.md)), and none in 2,000,000 after that.
- A second reader found three more ([bugs.md](bugs.md)): calls lost to a server that says GOAWAY every so many requests, calls given to a
  connection that had fallen silent, and no bound on the responses that wait for a closed window.
- Vert.x closed a connection after 200,000 resets in 30 s. We count none: a lane bounds its open requests whether or not their streams were reset.
- The port now listens only when its lanes exist, so the connections that Vert.x closed in its first instant are served, and the filter that hid their stack
  trace from the log is gone.

One run of the first step collapsed at 2,000 a second, with a p99 of 25 s and every answer right. It had G1 and a heap that was touched at the start, and its
profile was mostly the collector and the kernel clearing pages. Runs without this work did the same that day, so we blame the machine's first touch of memory, but did not prove it.

## The server went back to Netty's codec

An outside review sent 13 hostile cases. Netty's own HTTP/2 codec refused 12, and our server 5: it served on through 5,000 rapid
resets or empty frames, and ignored frames on idle streams. The table above had called Netty's layer too dear without trying it. So we tried it, for the
server alone, at 2,000 purchases a second on 12 quiet cores, in three runs each:

| Server side | CPU ms a purchase | Answer-to-ack p50, ms | p99, ms |
| --- | --- | --- | --- |
| Ours | 3.41, 3.40, 3.32 | 10.3, 11.7, 10.2 | 23, 25, 21 |
| `Http2FrameCodec` | 3.51, 3.39, 3.39 | 14.9, 11.9, 12.0 | 42, 24, 29 |

That is about 1.5% of the CPU, within the spread of the runs. The latencies are a little worse, but two clusters ran side by side, and this one's neighbour was
a heavier one. Only three of a purchase's fifteen exchanges are served; the other twelve are calls, and they keep our own table of streams.
Services that post their answers later make more served exchanges, and that was not measured.

We took the class beneath `Http2FrameCodec`, which has the same guards. It makes no object for each frame, and does not visit every open stream when a window fills.

- **Rapid resets** have our own count: 1,000 in ten seconds, of streams younger than a second. Netty's counts every reset, and would hang up on a
  client that gives up a few hundred long waits.
- **A request that stalls** for 20 s, in its head or its body, is ended, with a 408 if its head has come. Each byte of a body earns it a millisecond.
- **Unread responses** were bounded for each connection, but not for all together. They now share one limit on a lane, and the connections that hold most are closed.
- Netty answers a new stream whose id is below the last with a reset, where RFC 9113 asks for the end of the connection. To headers
  after the end of a request it gives another error code than the RFC's.

Vert.x left the node at the same time. It had only lent its event loops, its choice of epoll and its resolver, all through internal classes.

## So did the client

The table at the top had refused Netty's `Http2ConnectionHandler` without trying it, and our own client then had bugs of its own: a 204 with a `Content-Length` counted as broken. So we tried it.
[CallCost.java](experiments/http/CallCost.java) sends bursts of twelve calls each millisecond, beside 5,000 that hang, and measures the lane's thread. Three alternating runs, warm, on three cores of a busy machine:

| Client | CPU µs a call | Bytes allocated a call |
| --- | --- | --- |
| Ours | 13.4, 9.7, 9.4 | 2,147 |
| Netty's | 17.4, 14.6, 13.9 | 3,487 |

That is 4.5 µs a call, or 54 µs for a purchase's twelve: 1.6% of its 3.4 ms, if it carries over. It was not measured in a cluster, where colder caches may make it more. The server went back for the same price, so the client did too.
Ours is [kept as a patch](experiments/http/own-client.patch).

Nothing in Netty's handler repeats a request. `StreamBufferingEncoder` would queue them, and is not used. The saving is smaller than hoped, about 220 lines of 784, since these stay ours:

- `OldestFirst`. Netty's distributors give each body a part of the window, which deadlocks Tomcat, and send slivers, which it takes for an attack.
- Netty lets an empty body pass whatever length was declared, in case the request was a HEAD.
- It answers each frame that crosses a reset with another reset, and ends a connection for three empty frames in a row. Either would cost other calls their answers.

Wrong guesses: that Netty's first stream is 1 (it is 3, which spoils the count of requests that a GOAWAY names), and that an `EmbeddedChannel` behaves like a socket (it runs queued tasks in the middle of a frame).

A server that allowed no streams for a moment got up to 816 connections in 3 s, since a connection counted as made once its settings had come. It now counts as connecting until it has had room for a call,
and as refused if it closes before. So the home's backoff applies, also to a server that says GOAWAY at once.

## Netty's client against real servers

Once calls went through the transport to servers with their default settings, on loopback. Each request had an id, which the last server counted, and each answer was checked.
The servers were Node.js 20 (also with TLS), Tomcat 11, nginx 1.22 (also with TLS), HAProxy 2.6, Caddy 2.6 and Apache 2.4. One run each.

| The load, for each server | Lost with no fault | Twice |
| --- | --- | --- |
| 3,000 small calls, 300 at once, which passes nginx's 1,000 on a connection | 0 | 0 |
| 300 of 20 KB, 150 at once; 150 of 600 KB with answers of 900 KB; 2,500 of 600 KB | 0 | 0 |
| 150 calls, small and of 500 KB, of which every third times out | 0 of the others | 0 |
| Answers of 1.5 MB, which are reset, beside 1,500 of 70 KB | 0 | 0 |
| Answers that take 22 s; calls 1.49 s apart | 0 | 0 |

So none of the old client's bugs is back. One load loses calls with both clients. Node.js names no limit of streams, but resets new ones with `ENHANCE_YOUR_CALM` while it holds 10 MB, and ends the connection after 100 of those.
Of 500 calls with answers of 900 KB, 30 at once, the new client lost 248 and the old one 242. With 10 at once neither lost any. That reset does not say that the request was unread, so the manual tells how to avoid it.

Not tried: a link with delay or loss, and a server that restarts.
