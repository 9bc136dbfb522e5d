# A drain returns while its node has once calls out

It is open, and has no test in the project yet.

**Found by** a model that reviewed the fix for clean stops, on real nodes.

**How it showed.** `fermata drain` returned, the machine was switched off at once, and 5 to 8 calls that the bank had paid were `LOST`.

**Cause.** A drain's progress counts only replicas.

**What to do meanwhile.** Stop a drained node with SIGTERM, which [waits for its once calls](861-rolling-restart-loses-once-calls.md).
