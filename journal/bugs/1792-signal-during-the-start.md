# 1792. A SIGTERM during the start skipped the clean stop

**Found by** a model that wrote none of the code, by reading.

**How it showed.** A node that got SIGTERM just after it had opened its peer port exited at once. A lane that had begun could so spend a stop token and leave none.

**Cause.** The shutdown hook was set after all lanes had started.

**Fix.** It is set before the peer port opens, and waits for the start to end.

**Test.** `EarlySignalIT`, which failed before.

**Cost.** Such a stop waits for the rest of the start. Nothing for the purchase.
