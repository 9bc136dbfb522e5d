# T5. A node that was dropped cannot stand in for another

**Verdict: fixed if the node returns on a proven disk before the second is lost. No fix is possible for the other order.**

[Bug 61](../bugs/61-dropped-voter-cannot-stand-in.md) has the fix, the two histories that cannot be told apart, and the test of the cure. Groups of five drop no absent voter, and do not have this limit.
