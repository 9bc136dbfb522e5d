# 1251. An absentee that led committed with one survivor

**Who found it.** A model that wrote none of the code, by reading the fix of [61](61-dropped-voter-cannot-stand-in.md). No release had it.

**How it showed.** A and B are the survivors, and C is elected by all three. It commits with A alone. If A then loses its disk, A and B can have the naming upheld, and go on without those commits.

**Cause.** A leader withheld only absentees' acknowledgements from MicroRaft. Among five, an absent leader still needs two that are not withheld. Among three it needs one.

**Fix.** An absentee that leads withholds all of them until they are a quorum.

**Test.** `TwoSurvivorsTest.anAbsenteeThatLeadsCommitsNothingWithOneSurvivor`. The model had the right rule, and the code did not follow it. The fix costs nothing.
