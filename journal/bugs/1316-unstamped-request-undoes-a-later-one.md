# 1316. An operator's request with no stamp can undo a later one

**It is fixed.** It was known issue 102, and [then an assumption](late-admin-requests.md). An outside review counted it as a bug again.

**Cause.** The node dated such a request by its arrival.

**The first fix, since deleted.** A connection that brings no whole request within 5 ms takes a stamp, which its first request gets. That covers `curl` behind a network or a TCP proxy that holds its bytes.

| What lost | Why |
| --- | --- |
| One stamp for the connections that open together | Two requests with one stamp are taken for one. |
| Date a later request by its connection's last response | A script that keeps a connection, and uses a command in between, would get 412. |
| Refuse every change that has no stamp | It is the whole cure. But it breaks each `curl` line of the released manual, and the review's own scripts. |

**What that left.** A proxy may hold the request before it connects, or send it on a used connection. Take the requests A and B. In one history an operator sends A, B and A again, as the released manual allows. In the other the first A is held, the operator
repeats it, sends B, and the first arrives last. The node sees the same connections and bytes at the same times, and must obey the third request in one history and refuse it in the other. So no fix keeps the manual's commands working.

A second model tried to refute that argument: [its verdict](../limits/second-reading.md). It holds, so the choice was between the manual's `curl` lines and a right answer.

**Fix.** A request without a stamp may only be the first to change a thing. Otherwise it gets 412, which says how to get a stamp. A first change undoes nothing, however late it is.
That deleted the dating of connections, two timings, the lanes' record of their stalls, and a timer for each new connection.

| What lost | Why |
| --- | --- |
| Refuse every change that has no stamp | A first deploy or a first trigger with `curl` is safe, and is how people try the product. |
| Answer 200 to a request without a stamp that would change nothing | It would have to record a stamp, or an older request could then undo it. Each route would also need its own test for "changes nothing". |

**Cost.** A script that changes one thing twice over plain HTTP must first call `POST /v1/stamps`. The commands, the console and the Java client already did.

**Tests.** In `OpenNodeIT`: `aTryWithoutAStampThatWasHeldBackIsRefused`, `soIsOneThatAProxyHeldBeforeItConnected` and `aRequestWithoutAStampMayOnlyBeTheFirstToChangeAThing`.
