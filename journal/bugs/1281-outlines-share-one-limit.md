# 1281: The outlines of a transaction shared one limit

**Found by.** A model that listed the project's promises. The manual gave each type's description 16 KiB, and `openapi.yaml` gave that to all together.

**How it showed.** A transaction with two outlines of 10 KiB got 400. The Java client then sends it without them, so its takes miss tuples that are spelt otherwise.

**Cause.** `TakeOutlines` added the sizes up.

**Fix.** Each has its own 16 KiB. The 4 MiB for all their copies, and the limit on a request, still bound the sum.

**Test.** `TypedTakesIT.eachOutlineMayHaveItsFullSize`.

**Why the simulation missed it.** It sends no outlines.

**Cost.** None.
