# 1791. One broken TLS handshake switched once calls to HTTP/2

**Found by** a model that wrote none of the code, by reading.

**How it showed.** After one handshake was cut off, later once calls to that service spoke HTTP/2, over which a reload can lose one.

**Cause.** The pool took any connection that spoke HTTP/2 as proof that the server had nothing else.

**Fix.** Only the server's own refusal of HTTP/1.1 counts. The one connection that follows a broken handshake still offers both, since a server with only HTTP/2 may close without an alert.

**Test.** `RealServersTest.oneBrokenHandshakeDoesNotSwitchLaterOnceCallsToHttp2`, which failed before.

**Cost.** Two handshakes for each once call to a server that closes so. Nothing for the purchase.
