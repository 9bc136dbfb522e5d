# A standby 200 ms from its bucket fell behind without bound

**Found by.** A model that wrote none of the code, testing real nodes.

**How it showed.** Its lag grew by 13 s a minute, with default settings.

**Cause.** Three requests in a row for each cut, and nothing fetched ahead.

**Fix.** The goal is found by the exponential search. `ReadAhead` names the next cuts, spans and pieces, and `DistantStore` fetches them side by side.

**Test.** `ArchiveRestoreTest.laterCutsAreFetchedWhileOneIsOnItsWay`.

**Why the simulation missed it.** It runs no command, and its readers reach the store in no time and without faults.

**Cost.** The command holds up to 128 objects.
