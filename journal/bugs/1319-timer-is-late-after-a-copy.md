# 1319. A leader that had just copied its state made timers late

**Who found it.** A full run of the tests. In `OldReleasesIT`, a timer's deadline moved 1.9 s later, where 1 s is allowed.

**Cause.** A new leader goes on from the last command's time, plus that command's age. It counted the age from when it had learned of the commit. So a copy began the count anew, and so did a restart.
Worse, a command that was proposed just as the majority was lost counted as new when it was committed at last. Every timer was then late by the whole outage.

**Fix.** The age counts from when the command reached the log, and replicas tell each other what they know of it (`CommandAge`). Each hop takes off a millisecond, so that rounding never makes a timer early.

**A wrong guess.** We first suspected the `Stopwatch`, but that leaves an operator's pause alone.

**Test.** `CommandAgeTest`, whose cases all failed before. `OldReleasesIT.itsFoldersOpenInPlace` has no mark any more. The simulation checks only that no timer is early.

**Cost.** Two fields in the messages of an idle group, in format 10, and a reading of the clock for each message.
