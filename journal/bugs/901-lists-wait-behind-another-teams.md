# 901. One team's flood of lists makes another's inbox take 6 s

**Who found it.** An outside review.

**Cause.** The lists of a lane waited in one queue of 1,000.

**Fix.** `Turns` has a queue for each namespace, and serves them in turn. Their bound is a `FairPlaces`, as in [935](935-followers-refuse-another-teams-feed.md).
Inspections still share their two places in a lane, and get 429 beyond those.

**Test.** `ListsAndPollsTest.aListDoesNotWaitBehindThoseOfAnotherNamespace`. It counts the lists that pass, and times nothing.

**Cost.** None.
