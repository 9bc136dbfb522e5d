# 1434. A file that vanishes keeps an old state on disk until the next start

**Found by.** A model that reviewed [the same race at an open](trash-vanishes-at-an-open.md), by reading. It was never seen on a node.

**How it showed.** A test removes one file of a folder that is being deleted. The rest stayed.

**Cause.** `BackgroundDeleter` gave up at the first listed file that was missing.

**Fix.** It goes on.

**Test.** `BackgroundDeleterTest`.

**Cost.** None.
