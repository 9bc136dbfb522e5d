# 1002: A forgotten question is asked again (open)

**Found by.** The project's own record, in [forgotten-questions.md](forgotten-questions.md).

**How it shows.** Once rewinds have cut off half again as much as one run may have, the oldest questions are evicted. A later run that makes one asks it anew.

**Not yet tried.** Keeping a hash of each evicted key would let such a run pause, but that list needs a bound too.

**Test.** `RewoundLimitsTest.aQuestionIsAskedOnceHoweverMuchIsCutOff`. The simulation's workflows stay far below the limit.
