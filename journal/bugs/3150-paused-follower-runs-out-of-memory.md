# A paused follower ran out of memory as it caught up

**Found by.** A tester of faults at the peak.

**How it showed.** With 64 shards and 1.6 GB of heap, a node that had been paused while 2 GB were written exited within 20 s of going on. Twice such an exit was reported as a failed disk, with the code 74.

**Cause.** Each replica queued up to 32 MiB of entries for a diff that would never come, and nothing added those queues up. The storage threads took any uncaught error for a failure of the disk.

**Fix.** The replicas of a lane share one `Backlog`: see [the design](../replica-memory.md). `DiskFailure` passes an error of the JVM on to `Halt`, so the node exits with 70 and does not blame its disk.

**Tests.** `LogMemoryTest`. The exit code has no test.

**Rerun.** The tester's script passed on seven cores, after 2,414 MB. On four cores it also passes without the fix.

**Cost.** Once the share is spent, a follower applies entries itself where it would have taken a diff, and saves more often.
