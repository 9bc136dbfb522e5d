# 1625. Calls were refused where tokens are bound to an address

**Found by** a model that wrote none of the code, on real nodes. It came with the fix of [870](870-lanes-end-each-others-token.md), and is fixed for keyed calls.

**How it showed.** A node had learnt to fetch its own token. When that was rejected, its keyed call's retry had a borrowed one again, and was `REFUSED`.

**Cause.** A node borrows again after a 401 to its own token, since that is how a server that allows one token looks. The retry counted any token as new.

**Fix.** If the service has rejected all tokens that a node has borrowed, a retry gets the node's own. If it gets a borrowed one before any has worked, that 401 does not use it up.

The first fix had only the second rule. A call that always gets 401 was then sent three times, and `WireMockIT` failed.

**What is left.** A once call that carries such a token is `REFUSED`. Before a 401, a server that binds tokens looks just like one that allows only one. The first refuses a call if nodes share a token, and the second if they do not.
Sending a once call again after a 401 would cure both, but it is never sent twice.

**Test.** `SingleTokenServerTest.aRetryBorrowsNoTokenIfAllBorrowedOnesWereRejected` and `aRetryAtANodeWithNoTokenIsNotUsedUpByABorrowedOne`. `OpenCallBugsTest.aOnceCallDoesNotPayForLearningThatTokensAreBound` is expected to fail.

**Cost.** A keyed call whose retry comes to a node with no token yet may be sent three times.

A second model has tried to refute this page's argument: [its verdict](../limits/second-reading.md). Its fix, that the node which fetched the token sends the once calls, has not been tried.
