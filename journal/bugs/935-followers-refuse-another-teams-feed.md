# 935. One team's idle followers of the feed give another team 429

**Who found it.** A model that wrote none of the code, on a secured cluster.

**Cause.** A lane watches 1,024 channel names and holds 20,000 readers, counted over all namespaces.

**Fix.** `FairPlaces` holds both counts. At the bound it still admits a namespace that has less than an equal part. Taking a place away from the largest holder would keep the bound exact, but would end a poll that was accepted.

**Test.** `ListsAndPollsTest.aPollIsNotRefusedForThoseOfAnotherNamespace`. The simulation has no namespaces.

**Cost.** The bound is softer: ten namespaces that flood one after another can hold about three times as many. A poll counts for the channel's owner, also if it is made under a grant.
