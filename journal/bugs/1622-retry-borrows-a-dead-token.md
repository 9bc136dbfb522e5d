# 1622. The one retry after a 401 borrowed the keeper's dead token

It was never released. **Found by** a model that wrote none of the code, on real nodes.

**How it showed.** A node held an older token than the keeper, and the server forgot both. A keyed call got 401 for each and was `REFUSED`, though no new token had been fetched.

**Cause.** Any borrowed token counted as the new one.

**Fix.** The keeper says whether it has had a token for over a second. A retry's 401 to such a one counts as unsent, and the next attempt has the keeper replace it.

Making the keeper fetch for every retry was the first idea. At a server that allows one token, the nodes would then end each other's for ever, as in [870](870-lanes-end-each-others-token.md).

**Test.** `SingleTokenServerTest.aTokenThatTheKeeperHasLongHeldDoesNotUseUpTheRetry`. The simulation has no credentials.

**Cost.** Such a call is sent three times.
