# The child of a resumed workflow released a prepare that the old cluster had confirmed

**Found by.** A model that tried to break [the fix for its parent](1363-restored-vote-times-out.md), on real nodes.

**How it showed.** A restored parent was resumed. Its child's vote got only 503, was released, and was then made under a new key: two debits.

**Cause.** A child inherits its keys, but got the doubt about them only while its parent was marked.

**Fix.** Its start says whether its parent ever was. That passes on to grandchildren.

**Test.** `RestoredDeedsTest.soDoesOneThatIsFirstMadeAfterTheResume`.

**Cost.** Nothing says how far the old cluster got, so an endless chain of successors keeps the doubt, and each pauses before it releases a prepare. One field in format 10.
