# Lanes ended each other's OAuth token

**Found by** a model that wrote none of the code, on a real node.

**How it showed.** At a server where a client's new token ends its last, 21 of 60 once calls got 401, and 24 tokens were fetched.

**Cause.** Each lane had a token of its own, and fetched another after each 401.

**Fix.** A node's lanes share one. Calls wait up to 500 ms for a renewal, which would otherwise end the token of the very call that set it off.

**Between nodes.** The first node that is up is the *keeper*. The others borrow its token, until the moment at which it renews that. A borrower that gets 401 names the token, so the keeper replaces each only once. This was first turned down, for three reasons:

| Objection | Answer |
| --- | --- |
| Secrets on the peers' links | The token is encrypted under a digest of the client's secret. |
| Calls would depend on one node | A node that gets no token from the keeper fetches its own. |
| A server may bind a token to a certificate or an address | A node that shows a certificate does not borrow. Nor does one whose first borrowed token was rejected. |

**What is left.** A call in flight during a renewal can get 401 in any design. So can one after a change of keeper.

**Tests.** `SingleTokenServerTest` and `TokenKeeperTest`. The simulation has no credentials.

**Cost.** A lock for each OAuth call, and that wait twice in a token's life. At a server that binds tokens to addresses, a node's first calls get 401.
