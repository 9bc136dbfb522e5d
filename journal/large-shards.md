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
rebuilds it and backs it up at once, under load. It counts bytes on disk, of which the tuples were under half: [its run](../docs/scenarios.md#stalls-crowds-and-size) had 20.1 GB on disk, and 8.5 GB of tuples.

**The first try at that size never stopped filling.** The Java client had the headers of a response and waited four minutes for its body, since the JDK's timeout
ends with the headers. The client now gives up such a response. Of 2,733 new JDK clients, one lost the body of the response that follows its upgrade
to HTTP/2. We did not find out whether the JDK or our server loses it.
