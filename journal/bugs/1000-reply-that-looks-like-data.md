# 1000: A reply that looks like data changed its question

**Found by.** The model of the [transcript](../transcript.md), in 76 of 3,102 changed programs.

**How it showed.** A rewind added a question before a take whose pattern does not name the workflow. The new question got the old reply.

**Cause.** Such a take looks like one of stock or of a job.

**Fix.** Once a take has had to wait after an output, only a run with the same outputs gets that channel's tuples. A channel on which a match has turned false is exempt, so a worker whose job a rival takes goes on. A reply that is quicker than its wait is [still open](1160-quick-reply.md).

**Fixes that failed.** Counting a `read` that had to wait paused every dossier of the simulation, which waits for a common gate after a changed label. Making such tuples full replies caused [1162](1162-awaited-stock.md).

**Cost.** A workflow whose POST or label changes, and which then has to wait for stock, is paused.

**Test.** `QuestionOrderTest`, with `COMMON_CHANNEL`. The simulation does not change the questions on such a channel, since it would meet 1160.
