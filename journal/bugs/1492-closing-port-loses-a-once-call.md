# 1492. A service that closes its port loses the once calls in its listen queue

**No node can prevent it, so the promises state it as a limit.** `LOST` means that the outcome is unknown, which is true. The model that fixed [862](862-reload-loses-once-calls.md) found it by reading.

**How it shows.** The service's kernel has taken the whole request. The service closes its port without accepting the connection, the kernel resets it, and the call is `LOST`.

**Why there is no fix.** In another history the service accepts, reads, acts, and then resets. The node sees the same: an acknowledgement of all bytes, and a reset. Sending again would make that deed twice.

To tell them apart, the service would have to speak before it has the request, and HTTP has no way to make every server do so.

| Way | Why not |
| --- | --- |
| `Expect: 100-continue` | A server may ignore it, or act on the headers alone. A call may have no body. |
| A harmless request first | The connection is then a used one, which a reload closes. That was bug 862. |
| Waiting for HTTP/2's settings | The same. |

With TLS the handshake shows that the connection was accepted, so such a call is not in a listen queue.

**Test.** `ClosingPortTest.aOnceCallInTheListenQueueOfAClosingPortIsNotLost` is marked `@Assumption`, and `itEndsJustLikeOneThatTheServiceHasRead` shows both histories.

A second model has tried to refute this page's argument: [its verdict](../limits/second-reading.md).
