# A Retry-After that is still on its way holds nothing back

**Found by** a model that read the manual for excused bugs. No run has shown it.

**How it shows.** A keyed call is given up while an attempt is out, and a rewind wants it again. It leaves at once, though that attempt is about to report a `Retry-After`. The service gets one request too early, under the same key.

**Cause.** Giving a call up forgets its sender.

**Fix.** The call remembers that node. Before the home logs an append that reopens it, it [asks the node](1220-answer-times-out-on-its-way.md) whether it holds a response, and waits until that is recorded.

Waiting for the attempt itself was the first plan. But it may never end, and a service that has not responded has asked for nothing.

If the sender dies before the header is recorded, no fix is possible: the home cannot tell that history from one in which the response had no such header.

**Test.** `ReopenedCallTest`. The simulation's checker allows a repeat that crosses a response.

**Cost.** One stored field, and up to one round trip for such an append.
