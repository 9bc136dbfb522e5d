# 1624. A restarted keeper ended the token that the other nodes held

It was never released. **Found by** a model that wrote none of the code, on real nodes.

**How it showed.** At a server that allows one token, each clean restart of the first node had one once call of each other node refused with 401.

**Cause.** That node is the keeper again at once. It had no token, and fetched one.

**Fix.** A keeper that has never had a token first asks up to eight others for the one that they hold. A node gives it only if a borrowed token has worked for it.

**Test.** `SingleTokenServerTest.aKeeperThatHasRestartedTakesOverTheTokenThatAnotherHolds`, and `TokenKeeperTest`. The simulation has no credentials.

**Cost.** A round trip to each of them before a node's first token.
