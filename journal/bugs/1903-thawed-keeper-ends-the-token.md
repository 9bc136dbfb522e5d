# 1903. A thawed keeper ended the token that the others held

**Found by** a model that wrote none of the code, on real nodes.

**How it showed.** At a server that allows one token, the keeper was frozen across a renewal. Two once calls got 401 after its thaw.

**Cause.** The fix of [1624](1624-returning-keeper-ends-the-token.md) had only a keeper that never had a token ask the others.

**Fix.** A keeper asks before every fetch. Tokens have serial numbers, and a node gives only a later one than the keeper has had. An earlier one would be dead too.

**Test.** `SingleTokenServerTest.soDoesOneThatWasOnlyAway`, which failed before. `butNotATokenThatIsOlderThanItsLast` guards the numbers. The simulation has no credentials.

**Cost.** A round trip to up to eight nodes at each renewal. Nothing for the purchase, which uses no OAuth.
