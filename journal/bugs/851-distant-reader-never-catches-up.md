# `promote` and `--verify` never ended on a distant store

**Found by.** A model that wrote none of the code, testing real nodes.

**How it showed.** With cuts 100 ms apart and 150 ms for a request, neither command printed anything in 90 s.

**Cause.** `Archive.latest` fetched successors one by one until one was missing. The fence lost the race for each next number in the same way.

**Fix.** The search is exponential, and so ends. A promotion first writes an object at which the cluster stops cutting.

**Test.** `CutChainTest.aReaderWhoseEveryRequestTakesSeveralCutsStillFences`.

**Why the simulation missed it.** It runs no command, and its readers reach the store in no time and without faults.

**Cost.** A few more requests for a search.
