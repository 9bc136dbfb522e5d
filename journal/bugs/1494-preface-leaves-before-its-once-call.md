# 1494. A reload of nginx still lost a once call over HTTP/2

It was never released. **Found by** `ReloadedServersTest`, once, on crowded cores: "the server went away without taking the request".

**Cause.** Since [862](862-reload-loses-once-calls.md) a once call is to leave in the same write as the preface. `ClientSession`'s builder asked Netty for that, but its constructor did not pass the wish on.
So there were two writes, and nginx took the connection for idle between them. That a reload fell into that gap in the failed run is an inference.

**Fix.** The constructor says so itself.

**Test.** `ClientSessionTest`. The simulation has no sockets.

**Cost.** None.
