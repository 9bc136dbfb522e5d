# A server's reload lost once calls that it never saw

**Found by** a model that read the manual for excused bugs, and then showed it on real nodes.

**How it showed.** Reloads of an nginx 25 ms away lost 7 of 400 once calls, and 13 over HTTP/2. Apache's defaults lost 678 of 3,000 in a burst. Servers with a low limit on requests lost some until it was learnt.

**Cause.** Over HTTP/1.1 a request crossed the close of a used connection, which [looks just like one that was served](early-close-repeats-a-once-call.md). Over HTTP/2 it crossed a GOAWAY, which was not believed.

**Fix.**

- HTTP/1.1: a once call has a new connection. Servers do not count one as idle before its first request. The kernel is asked just before the write whether it is still open, since a busy lane may read the close much later.
- HTTP/2: a once call beyond the last stream of an orderly GOAWAY is unsent, as RFC 9113, 8.7, guarantees. A GOAWAY with an error, one that disowns an answered stream, and a single refused stream are still not believed.

The second rests on the server's word. One that acts on a request and then says in an orderly GOAWAY that it never read it now gets it twice. We know of none that does so unless its program insists, as our own test's did.

**A fix that failed.** To rest on less, the headers went first with a ping, and the body only after the pong. A server that was going away then never had a whole request. That passed through nginx's reloads, and in bursts to Vert.x and Node.js.
But servers answer early if their handler ignores the body, and then stumble over it:

| Server | 300 calls at once, or a burst |
| --- | --- |
| Apache 2.4 | Ended connections with "max concurrent streams exceeded" |
| Tomcat 11 | Lost 8 to 265 of 2,400, in all eight runs. Without it, [34 and 115 in two runs of four](1081-tomcat-ends-a-connection-for-early-answers.md) |

So it lost calls with no reload at all, and was dropped.

**What is left.** In both cases the server breaks a connection with the request in it, so its fate cannot be known.

- Apache's reload breaks off HTTP/2 connections, served streams included. It did so in 7 of 10 runs, also when every refusal was believed.
- A server that closes its port resets what is in its listen queue. Over plain HTTP/1.1 a request may be there already.

**Tests.** `ReloadedServersTest`, with the real nginx and Apache, compares their logs with the results. `OddServicesTest` has the GOAWAYs that are and are not believed. The simulation has no sockets.

**Cost.** Over HTTP/1.1, a TCP handshake and a round trip, or a TLS handshake, for each once call. Nothing over HTTP/2. The purchase was not measured again.
