# 3650. An idle cluster refuses starts if posted answers take varying times (open)

**Who found it.** An outside review, on real processes of release 0.6.

**How it shows.** Every 20 s a job started 200 workflows, whose service posted its answers after 0.2 to 6 s and had no queue. Of 1,200 starts, 589 were refused, since the answers were said to be falling behind.

**Cause.** `SenderQueue.posted` forms its rounds from posts that arrive together. Calls that were made at one moment are answered in the order of their ages, so each round is older than the last, and that looks like a queue. This comes from reading the code, and no fix has been tried.

**Test.** `PostsWithoutAQueueTest` has a case that is expected to fail. Its control, which passes, gives every answer the mean time.
