# A log that nobody read stopped the cluster

**Symptom.** Three nodes logged to pipes whose reader had stalled, as a blocking log driver does while its collector is down. Once 64 KiB were unread, nothing committed.

**Cause.** Logback wrote on the thread that logged, which is usually a lane. One site-wide collector stalls all nodes at once, so replication does not help.

**Fix.** `QueuedAppender` encodes a line on its caller's thread, and one thread writes. A full queue drops the newest lines, counts them, and says so once it can write again.
Every way out of the process waits one second for the queue, and no longer. That includes the messages on standard error, which could keep a node with a failed disk from halting.

| Option | Verdict |
| --- | --- |
| Logback's `AsyncAppender` with `neverBlock` | It neither counts nor reports what it drops, and its bound is in events and not in bytes. The JSON encoder would also read a line's arguments on the writing thread, while the lane changes them. |
| Drop the oldest lines | The first lines of an incident name its cause, and the later ones repeat its effects. |
| A non-blocking descriptor | It does nothing for a file on a stalled disk, and the flag is shared with every process that has the pipe. |

**The cost** is that `kill -9` can lose the lines of the last moment.

**Rotation.** The writing thread compares the file of that name with the one that it has open, before each write. Reopening on SIGHUP would have needed a `postrotate` line in every set-up.
Opening the file for each write, as the audit log does, would show the reader of a named pipe its end each time. SIGHUP is ignored, since such lines exist anyway.

## What else a lane could wait for

| Looked at | Finding |
| --- | --- |
| `/metrics`, silent for 18 s while programs loaded | Two helper threads served both. They also read the Raft log for followers and save the view, so two slow programs held those up as well. Programs and metrics now each have threads of their own. |
| Names | See [names](names-resolve-differently.md). |
| Audit logs, object stores, key and credential files, traces, the crash record | Each already had a thread of its own. |
| The marks | They are in `/dev/shm`, which is memory. |
| Reads of RocksDB, and the spool of large answers | **These stay on the lane.** Both are in the data folder. When that disk hangs, the node has failed, and the cluster goes on without it. |

**Tests.** `HostHabitsTest` runs a real node with a full pipe, and with a rotation. `QueuedAppenderTest`, `LogFileTest` and `LaneLoopTest.programsThatLoadHoldUpNoOtherSlowWork` cover the parts.
