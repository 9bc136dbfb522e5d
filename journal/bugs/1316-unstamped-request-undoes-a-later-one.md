# 1316. An operator's request with no stamp can undo a later one

**It is fixed in part.** It was known issue 102, and [then an assumption](late-admin-requests.md). An outside review counted it as a bug again.

**Cause.** The node dated such a request by its arrival.

**Fix.** A connection that brings no whole request within 5 ms takes a stamp, which its first request gets. That covers `curl` behind a network or a TCP proxy that holds its bytes.

| What lost | Why |
| --- | --- |
| One stamp for the connections that open together | Two requests with one stamp are taken for one. |
| Date a later request by its connection's last response | A script that keeps a connection, and uses a command in between, would get 412. |
| Refuse every change that has no stamp | It is the whole cure. But it breaks each `curl` line of the released manual, and the review's own scripts. |

**What is left.** A proxy may hold the request before it connects, or send it on a used connection. Take the requests A and B. In one history an operator sends A, B and A again, as the released manual allows. In the other the first A is held, the operator
repeats it, sends B, and the first arrives last. The node sees the same connections and bytes at the same times, and must obey the third request in one history and refuse it in the other. So no fix keeps the manual's commands working.

**Test.** `OpenNodeIT.aTryWithoutAStampThatWasHeldBackIsRefused`. `soIsOneThatAProxyHeldBeforeItConnected` is expected to fail.

**Cost.** A timer for each new connection, and a reading of the counter for a slow one. A client that connects long before its first request gets 412 if another has changed the same thing meanwhile.

A second model has tried to refute this page's argument: [its verdict](../limits/second-reading.md).
