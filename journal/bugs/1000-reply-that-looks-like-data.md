# 1000: A reply that looks like data can change its question (open)

**Found by.** The model of the [transcript](../transcript.md), in 76 of 3,102 changed programs.

**How it shows.** A rewind adds a question before a take whose pattern does not name the workflow, and no wait on that channel had timed out. The new question gets the old reply.

**Cause.** Such a take looks just like one of stock or of a job.

**What was weighed.** Counting every take that had to wait as a reply would pause each worker whose job a rival has taken. The API would have to say which channels hold replies.

**Test.** `OpenRewindBugsTest.aReplyWhosePatternDoesNotNameTheWorkflowKeepsItsQuestion`. The simulation judges only signals that follow a timeout.
