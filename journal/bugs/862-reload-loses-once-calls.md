# A server's reload lost once calls that it never saw

It is fixed over HTTP/1.1, and open over HTTP/2.

**Found by** a model that read the manual for excused bugs, and then showed it on real nodes.

**How it showed.** Reloads of an nginx 25 ms away lost 7 of 400 once calls, and 13 over HTTP/2. Apache's defaults lost 678 of 3,000 in a burst. Servers with a low limit on requests lost some until it was learnt.

**Cause.** Over HTTP/1.1 a request crossed the close of a used connection, which [looks just like one that was served](early-close-repeats-a-once-call.md). Over HTTP/2 it crossed a GOAWAY, which was not believed.

**Fix.**

- HTTP/1.1: a once call has a new connection. Servers do not count one as idle before its first request. The kernel is asked just before the write whether it is still open, since a busy lane may read the close much later.
- HTTP/2: none. Three were tried.

**A fix that failed.** Believing every orderly GOAWAY, as RFC 9113, 8.7, allows, [made deeds twice at Node.js](960-believed-goaway-repeats-a-once-call.md).
[Believing only nginx](../experiments/believe-nginx.patch), known by its name and its frame size, passed through its reloads. It was left out, since "never twice" would rest on a guess at who the server is.

**Another that failed.** To rest on less, the headers went first with a ping, and the body only after the pong. A server that was going away then never had a whole request. That passed through nginx's reloads, and in bursts to Vert.x and Node.js.
But servers answer early if their handler ignores the body, and then stumble over it:

| Server | 300 calls at once, or a burst |
| --- | --- |
| Apache 2.4 | Ended connections with "max concurrent streams exceeded" |
| Tomcat 11 | Lost 8 to 265 of 2,400, in all eight runs. Without it, [34 and 115 in two runs of four](1081-tomcat-ends-a-connection-for-early-answers.md) |

So it lost calls with no reload at all, and was dropped.

**What is left.** In each case the request's fate cannot be known.

- A call that crosses a GOAWAY, unless its URL has `#believe-refusals`.
- Apache's reload breaks off HTTP/2 connections, served streams included. It did so in 7 of 10 runs, also when every refusal was believed.
- A server that closes its port resets what is in its listen queue. Over plain HTTP/1.1 a request may be there already.

**Tests.** `ReloadedServersTest`, with the real nginx and Apache, compares their logs with the results. `OpenCallBugsTest.aOnceCallIsNotLostToAGoAway` shows what is open. The simulation has no sockets.

**Cost.** Over HTTP/1.1, a TCP handshake and a round trip, or a TLS handshake, for each once call. Nothing over HTTP/2. The purchase was not measured again.
