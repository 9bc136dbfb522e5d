# 1790. Retries ended good OAuth tokens

**Found by** a model that wrote none of the code, on real nodes.

**How it showed.** A server that allows one token forgot it once. With a backoff of 3 s the cluster then fetched 5 to 21, against 2 with the standard one, and in one run a later payment was refused.

**Cause.** The retry after a 401 replaced any token that was over a second old. That ended it for the other nodes, whose calls then got 401 and did the same.

**Fix.** Such a retry first tries the token that is in use, once at each node. A 401 to that is no answer, and the next attempt gets a new token as before. With no limit, a call that always gets 401 would never end.

**Test.** `SingleTokenServerTest.aLateRetryDoesNotEndAGoodToken` and `aRetryIsRefusedOnlyForANewTokenAndThenForGood`, which failed before.

**Cost.** A keyed call that always gets 401 may be sent once more for each of its senders. A node remembers up to 10,000 such calls for each client. Nothing for the purchase.
