# 901. One team's flood of lists makes another's inbox take 6 s

**Who found it.** An outside review.

**Cause.** The lists of a lane waited in one queue of 1,000.

**Fix.** `Turns` has a queue for each namespace, and serves them in turn. Their bound is a `FairPlaces`, as in [935](935-followers-refuse-another-teams-feed.md).
Inspections have `Turns` of their own, in place of a 429 beyond two. The threads that build the responses take namespaces in turn too.

**Test.** `ListsAndPollsTest`. It counts the lists and inspections that pass, and times nothing.

**Cost.** None.
