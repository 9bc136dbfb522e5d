# 3650. An idle cluster refuses starts if posted answers take varying times

**Who found it.** An outside review, on real processes of release 0.6.

**How it showed.** Every 20 s a job started 200 workflows, whose service posted its answers after 0.2 to 6 s and had no queue. Of 1,200 starts, 589 were refused, since the answers were said to be falling behind.

**Cause.** `SenderQueue.posted` forms its rounds from posts that arrive together. Calls that were made at one moment are answered in the order of their ages, so each round is older than the last, and that looks like a queue.

**Fix.** `AnswerDelay` replaces `SenderQueue`. It takes answers for a queue only if a run of them is late, their calls are newer than all that were answered before, and their ages rise. The late answers of a batch belong to old calls. [One pacer](../one-pacer.md) has the options, the wrong guesses and the costs.

**Test.** `PostsWithoutAQueueTest`, whose mark is gone.
