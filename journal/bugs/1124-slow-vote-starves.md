# 1124: A vote that is slower than its tuple starves (open)

**Found by.** A model that reviewed the participants.

**How it shows.** A vote's request follows a tuple that changes before each answer. After 98 rounds the workflow has neither ended nor been paused.

**Cause.** Nothing holds the tuple during a vote, so each yes is for a request that is out of date.

**A fix.** None has been tried. A workflow that has lost often could hold its tuples during the next vote, at the cost of making writers wait for a service.

**Test.** `OpenStallsTest.aVoteThatIsSlowerThanItsTupleEndsOrIsPaused`.
