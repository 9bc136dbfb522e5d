# 1625. Once calls were refused where tokens are bound to an address

**Found by** a model that wrote none of the code, on real nodes. It came with the fix of [870](870-lanes-end-each-others-token.md).

**How it showed.** A node borrowed another node's OAuth token, and the service answered 401. For a once call that is final, so a healthy purchase failed.

**Cause.** Nodes guessed whether a server allows one token for a client or binds tokens to addresses. They could learn that only from a refused call.
The first fix made the guess better, and so saved the keyed calls, which can be sent again.

**Fix.** The line says `tokens=shared` or `tokens=per-node`, and the learning is deleted. [The options](../oauth.md#whether-nodes-share-a-token) are on the page about OAuth.

**Test.** `BoundTokensTest`, and `OAuthLineTest.oneOfSeveralNodesMustSayWhetherTokensAreShared`.

**Cost.** The operator of a cluster of several nodes must add one word to each `oauth` line.
