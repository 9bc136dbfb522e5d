# 1002: A forgotten question was asked again

**Found by.** The project's own record, in [forgotten-questions.md](forgotten-questions.md).

**How it showed.** Once rewinds had cut off half again as much as one run may have, the oldest questions were evicted. A later run that made one asked it anew.

**Fix.** `ForgottenQuestions` keeps eight bytes of each evicted request. A run that would ask one is paused as `conflict`. After 16 evictions any new question pauses it, which bounds the list. A waiver empties it.

**What lost.** Never evicting would stop workflows that commit today, though they never come back to an old question.

**Cost.** That pause, and one memo for each eviction.

**Test.** `RewoundLimitsTest.aQuestionIsAskedOnceHoweverMuchIsCutOff`. The simulation's workflows stay far below the limit.
