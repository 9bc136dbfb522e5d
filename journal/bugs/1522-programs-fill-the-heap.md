# 1522. Large programs filled a node's heap

**Who found it.** A reading of the memory ledger. A test then showed it on a real node.

**How it showed.** A series of deploys of 12 MiB each, with a waiting workflow for each, ended a node with 400 MiB of heap in `OutOfMemoryError`.

**Cause.** The cache kept 64 programs of any size, each as its JAR and as its unpacked files. Every lane also fetched all that it needed at once, and an idle run kept its program alive.

**Fix.** The cache has an eighth of the heap. A program that it has dropped is found again while some run holds it, so none is loaded twice. A node fetches and loads one JAR of over 1 MiB at a time,
and fetches none ahead of need once the cache has been full. When the heap is low, the idle runs of large programs are dropped.

**Test.** `LargeProgramsIT`. The simulation's programs are small.

**Cost.** If the programs in use exceed that eighth, they are loaded again and again. Programs whose workflows are running at one moment still have no bound of their own.
