# 885. Behind nginx with HTTP/2, the client starves from 128 open waits on

**Who found it.** An outside review.

**Cause.** The JDK's client keeps one HTTP/2 connection to a server, and fails each request above the server's limit on streams. A node allows as many as a client may have open, so no test met that.

**Fix.** `Transport` has further connections to a URL, and a request takes the first with room. `Streams` learns each one's limit from the JDK's refusal, which means that nothing was sent.
A fixed 100 for each connection would have needed no look at an exception's text, but a thousand HTTP clients and their threads for a full load straight to a node.

**Test.** `ReverseProxyIT.waitsBeyondTheProxysStreamsStarveNothing`, on nginx. It also fails if a JDK changes that text.

**Cost.** A connection and a thread for each 128 open calls behind such a proxy. They stay until the client is closed.
