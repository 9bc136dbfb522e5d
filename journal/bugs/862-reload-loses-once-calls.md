# A server's reload lost once calls that it never saw

**Found by** a model that read the manual for excused bugs, and then showed it on real nodes.

**How it showed.** Reloads of an nginx 25 ms away lost 7 of 400 once calls, and 13 over HTTP/2. Apache's defaults lost 678 of 3,000 in a burst. Servers with a low limit on requests lost some until it was learnt.

**Cause.** Over HTTP/1.1 a request crossed the close of a used connection, which [looks just like one that was served](early-close-repeats-a-once-call.md). Over HTTP/2 it crossed a GOAWAY, which was not believed.

**Fix.**

- HTTP/1.1: a once call has a new connection. Servers do not count one as idle before its first request. The kernel is asked just before the write whether it is still open, since a busy lane may read the close much later.
- HTTP/2 without TLS: a once call has a new connection too, and leaves in the same write as the preface. nginx counts a connection as idle from its preface on, so waiting for its settings would leave a round trip in which to go away. Nothing is ever sent again, so no server's word is needed.
  A pool first opens a connection that carries nothing, and does so again after any that ends in silence. That shows that the server is there, and that its settings allow an early request. If they do not, calls wait for them.
- HTTP/2 over TLS: the handshake already makes the connection idle. So a once call offers only HTTP/1.1, and HTTP/2 only to a server that does not agree to that.

**A fix that failed.** Believing every orderly GOAWAY, as RFC 9113, 8.7, allows, [made deeds twice at Node.js](960-believed-goaway-repeats-a-once-call.md).
[Believing only nginx](../experiments/believe-nginx.patch), known by its name and its frame size, passed through its reloads. It was left out, since "never twice" would rest on a guess at who the server is.

**Another that failed.** To rest on less, the headers went first with a ping, and the body only after the pong. A server that was going away then never had a whole request. That passed through nginx's reloads, and in bursts to Vert.x and Node.js.
But servers answer early if their handler ignores the body, and then stumble over it:

| Server | 300 calls at once, or a burst |
| --- | --- |
| Apache 2.4 | Ended connections with "max concurrent streams exceeded" |
| Tomcat 11 | Lost 8 to 265 of 2,400, in all eight runs. Without it, [34 and 115 in two runs of four](1081-tomcat-ends-a-connection-for-early-answers.md) |

So it lost calls with no reload at all, and was dropped.

**One that was only weighed.** A ping before each request would show whether a GOAWAY was written before the server read that request, which tells nginx from Node.js without knowing either. But it still trusts the server, and some end a connection for too many pings.

**What is left.** In each case the request's fate cannot be known.

- A server that goes away from a connection before its first request. One that speaks only HTTP/2 over TLS, or has a small first window, has up to a round trip for that.
- A server that closes its port resets what is in its listen queue. Without TLS a request may be there already.

**Tests.** `ReloadedServersTest`, with the real nginx and Apache, compares their logs with the results. `DeclinedOnceCallsTest` has a server that goes away at every request, and `RealServersTest` the choice over TLS. The simulation has no sockets.

**Cost.** A socket, a TCP handshake, and a round trip or a TLS handshake for each once call. `#believe-refusals` still shares connections. The standard purchase has only keyed calls, and is unchanged. One run each of
`./fermata bench --rate 100 --nodes 1 --replicas 1 --shards 2` on three cores, without the JIT's warm-up: 8.9 ms of CPU before, 9.0 after, and 9.7 with `--once 1`.
