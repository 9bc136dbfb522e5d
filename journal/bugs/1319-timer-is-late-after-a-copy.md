# 1319. A leader that has just copied its state makes timers a little late

**It is open.** No fix has been tried.

**Who found it.** A full run of the tests. In `OldReleasesIT`, a timer's deadline moved 1.9 s later, where 1 s is allowed.

**Cause, from the logs.** n1 had led the shard for 1.9 s when n2, which had just copied the state, took over. A new leader goes on from the last command's time, plus what has passed since it got that command.
We infer that a copy starts that count anew. The promises allow a timer to be late only by the time in which no replica ran.

**A wrong guess.** We first suspected the `Stopwatch`, but that leaves an operator's pause alone.

**Test.** `OldReleasesIT.itsFoldersOpenInPlace` may fail for this, if the timer is under 10 s late. That mark has had no second reader.
