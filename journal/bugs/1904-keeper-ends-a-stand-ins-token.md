# 1904. A restarted keeper ended the token of a stand-in that had never borrowed

**Found by** a model that wrote none of the code, on real nodes.

**How it showed.** The second node made its first payment while the keeper was stopped. After its return, one of 30 once calls got 401.

**Cause.** A node gave its token to the keeper only if a borrowed one had worked for it.

**Fix.** It gives it unless the service has rejected all that it has borrowed.

**Test.** `SingleTokenServerTest.aKeeperTakesOverTheTokenOfAStandInThatNeverBorrowed`, which failed before.

**Cost.** At a server that binds tokens to addresses, the keeper can now meet [1625](1625-bound-tokens-are-borrowed.md) too. Nothing for the purchase.
