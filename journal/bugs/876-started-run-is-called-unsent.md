# 876. At its limit of open calls, the client says "did not send" for a workflow that commits

**Who found it.** An outside review, with 110,000 runs and a paused node.

**Cause.** The limit was applied to each request, and so also to the poll that follows a start.

**Fix.** Only a call's first request is admitted. The further polls of `run`, `await` and `ask`, the further pages of a read, and the check after a `no-match` go through `Nodes.continueWith`.
A call has one request open at a time, so the bound still holds. A `close` between two polls now gives an unknown outcome too.

**Test.** `TrueOutcomesTest.aRunThatHasBegunIsNotTurnedAwayAtTheLimit`. No test had reached the limit.

**Cost.** None.
