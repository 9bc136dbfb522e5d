# 1601. A workflow whose outcome was purged was said not to exist

**Found by** a model that wrote none of the code, on real nodes.

**How it showed.** A status, a cancel and a message got 404, where the manual says 410. A client that settles an unknown outcome by asking would conclude that it never ran.

**Cause.** Only starts looked at the used ids.

**Fix.** `MissingWorkflows` does, for every client's request that finds no workflow. A posted reply still gets 404, since a 410 would let its service undo the deed.

**Test.** `UsedIdsTest.nobodyIsToldThatThereWasNoSuchWorkflow`. The simulation took any refusal for a purge, and now demands this one.

**Cost.** One more read for each 404.
