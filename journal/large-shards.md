# Copying and backing up a large shard

**A backup reads a snapshot of one replica's disk. A copy keeps as much of the log as the state is large, and survives a change of leader.**

## The problem

Both worked only while they were quick. A backup began again once 64 MiB of a shard had changed, or its leader had. A copy to a new
replica began again once the log had grown by 2 GB, or the lead had moved. For a large and busy shard, neither would ever have finished.
This was found by reading the limits, not by a failure.

## The backup's image

| Option | Verdict |
| --- | --- |
| Keep more former values in memory | Only moves the limit. |
| **A RocksDB snapshot, and the writes that are not saved yet** | Chosen. It keeps old files on disk until it is read, and costs no memory for what changes. |

The image belongs to the node and not to the leader's term, so only a restart of that node ends it. A shard has four images at most, and
one that is not read for a minute is dropped.

## The copy

- The log is kept for a replica that is being refilled for as long as it is smaller than the state, and the disk has room. Beyond that a new copy is cheaper.
- A receiver waits for a silent source for as long as the copy has taken so far, between 10 and 60 s. It changes to the leader only in its first 10 s.
- A chunk that nobody wants any more no longer uses up the sender's budget.

## Evidence

`LargeCopyTest` and `BackupCutTest` check this in virtual time. `./fermata bench large-shard` fills one shard with 20 GB, and then
rebuilds it and backs it up at once, under load. It counts bytes on disk, of which the tuples were under half: [its run](earlier-scenario-runs-mixed.md#stalls-crowds-and-size) had 20.1 GB on disk, and 8.5 GB of tuples.

**The first try at that size never stopped filling.** The Java client had the headers of a response and waited four minutes for its body, since the JDK's timeout
ends with the headers. The client now gives up such a response. Of 2,733 new JDK clients, one lost the body of the response that follows its upgrade
to HTTP/2. We did not find out whether the JDK or our server loses it.

## Three replicas, on machines with less memory than data

Three virtual machines of 3 cores and 12 GB held one shard, at `5d74040b`. Another process held 5 GiB of each, which left about 3 GB of page cache.
The shard had **22 GB on each disk, of which 8.6 GB were tuples**: 30,000 of 256 KB and 430,000 of 2 KB, none compressible. The disks had no room for more, so **no shard has had 20 GB of tuples.**
The load was 200 purchases, 20 reads of random tuples and 2 rewrites of large ones a second, for ten minutes. This is one run.

| | Result |
| --- | --- |
| One follower is killed and wiped | Its copy took 242 s, and it was admitted 297 s after it came back. |
| A backup, at the same time | 8.7 GB in 183 s. It verified in 61 s. |
| Purchases | 123,994 were checked, and every promise held. The p99 was 136 ms, against 69 before. 17 were refused. |
| The worst of them | **4.7 s.** The shard and the control group each had an election as the wiped node returned, and the refusals came 8 s later. We did not find the cause. |
| Tuples | None of 13,600 reads was wrong. |
| Memory | No node had over 2.1 GB resident. |
| After a rolling upgrade to format 6, under load | A history of 40 MB was loaded by a worker on another node, and its workflow committed 3.6 s after its signal. |

**Large tuples take 2.5 times their size on disk.** The copy had the same data in 9.4 GB. A transaction's journal and its recent deltas each hold the tuple too. They are soon deleted,
but they share RocksDB's blob files with tuples that stay, and only the oldest quarter of those files is collected. Separate files for short-lived values would cure that. They are not built.

## What a cache miss costs others

A lane still waits for the disk when a read misses the cache. We measured that on the same shard, at 200 purchases a second. Each row compares reads of 20 tuples that stay
in the cache with reads of random ones. A cell has the purchases' p50 and p99 in ms, over 35 s.

| Reads a second | Disk | Cached | Random |
| --- | --- | --- | --- |
| 200 small and 20 large | The machines' own | 18, 43 | 21, 40 |
| The same | At most 1,000 operations a second | 19, 36 | 22, 43 |
| The same | At most 400 | 26, 61 | 30, 67 |
| 120 large | At most 400 | 30, 67 | 34, 105 |

So misses added 3 to 4 ms to the median, and up to 38 ms to the p99. That did not justify asynchronous reads. But these disks answer quickly when they are below their cap.
In the third row, which began with an empty cache, the reads themselves took up to 2 s and 49 were refused. We did not measure purchases during its first seconds.
A disk that needs 10 ms for each read would block a lane with 100 misses a second.
