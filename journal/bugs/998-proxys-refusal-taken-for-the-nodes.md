# The Java client called a committed transaction refused

**Found by** a model that wrote none of the code, with a proxy before real nodes.

**How it showed.** The first try committed, and got a 502. The repeat got a 408, or the proxy's own 404. The client said that nothing had changed.

**Cause.** It took nearly every 4xx for a node's judgement of the request.

**Fix.** A 408 is tried again. A 4xx that is not a problem document with a `detail` says nothing of an earlier try, so the outcome is unknown.

**Tests.** `TrueOutcomesTest.soDoesThatOfAProxy` and `aRequestThatCameTooSlowlyIsSentAgain`. The simulation does not run this client.

**Cost.** None.
