# 2050. Workflows that a sudden flood's first seconds let in time out

**How it showed.** Seed 3000000002013, one of 20 new seeds of `PostedFlood`. A purchase that was accepted 1.2 s into the flood aborts, since its calls time out after 4 s while 391 answers wait for one of the service's connections. No data is lost, and the abort is reported truly.

**Likely cause.** The homes let starts in at about eight times their later pace for the first 1.5 s. The [pace](../owed-answers.md#in-the-simulation) begins only once late answers show the queue, and this pool is so slow that the queue is longer than the timeout by then. We did not confirm that.

**Why it is open.** It was found too late to change any timing. It fails at the same moment on a3a5c52e2.

**Test.** `SuddenFloodTest`, which is expected to fail.
