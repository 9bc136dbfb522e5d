# A believed GOAWAY sent a once call twice

It was never released.

**Found by** a model that reviewed [the fix for reloads](862-reload-loses-once-calls.md), and then showed it on a real node.

**How it showed.** A stock Node.js 20 server retired each connection with a plain `session.goaway()`. It wired 4 to 9 of 2,000 once calls twice, and all their workflows committed.

**Cause.** That fix took a stream beyond an orderly GOAWAY for unread, as HTTP/2 guarantees. Its author knew of no server that breaks this unasked, and had not tried one.
By the reviewer's reading, Node.js fixes the last stream when the GOAWAY is queued, and runs handlers until it is written.

**Fix.** The trust is gone. Only `#believe-refusals` has a declined call offered again.

**Test.** `DeclinedOnceCallsTest`. The simulation has no sockets.

**Cost.** A once call that crosses a GOAWAY was `lost` again, until each got a connection of its own.
