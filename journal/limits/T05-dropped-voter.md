# T5. A node that was dropped cannot stand in for another

**Verdict: fixed if the node returns on a proven disk before the second is lost. The other order is fixed with a token store, and can otherwise only be traded for another wait.**

[Bug 61](../bugs/61-dropped-voter-cannot-stand-in.md) has the fix, the two histories that cannot be told apart, and the test of the cure. Groups of five drop no absent voter, and do not have this limit.
