# The log that was kept for an absent node filled the other disks

**Found by.** An outside review, on real processes.

**How it showed.** One node of three stopped, with 64 shards and 50 MB of writes a second. After 40 s the other two had no disk left, exited, and did not start again. An archive whose store was away did the same.

**Cause.** Each group compared its own log with the disk's spare room, so 65 equal logs gave way only when 64/65 of the room was gone. Each looked every 5 s.
And trimming begins with writes, so a full disk could never be freed. The only test had one group.

**Fix.** A disk has one `LogBudget`: all logs together may be as large as the spare room. Beyond that, each group gives up the same share within half a second, whoever the entries were kept for, and flushes its state if it must.
Half of the budget stays, so a follower or an archive that is only a little behind loses nothing. While room is short, the cleaner keeps no spare files and moves records sooner.

A log of over 128 MiB also holds a reserve of an eighth of its size, up to 192 MiB. A start on a full disk deletes it, and so has the room to trim.

| Option for that start | |
| --- | --- |
| Give up the spare segments | A log that grows has used them all. |
| Delete old segments without writing | They hold the heads of idle groups. |
| A reserve of a fixed size | Every small node would write it at its first start. |
| **A reserve that grows with the log** | Chosen. A node whose disk is full of its own log has one. |

**Tests.** `DiskBudgetTest` has 16 shards on one simulated disk, and the planted bug `each-log-has-the-disk` shows that it fails with the old rule. At first it did not, since a simulated disk frees its room at once, so the test now demands that a fifth of the room stays. `LogReserveTest` opens and trims a log on a disk that reports no room.

On real nodes, a log of 754 MB was kept for a stopped node when another file filled the disk, and the node exited with 74. With no byte free it started again, was ready after 8 s with 465 MB free, and committed. The script that showed the bug passes, for a stopped node and for an archive.

**Cost.** The reserve's room, and writing it once. A node whose logs are larger than its spare room keeps less of them, down to 1 MiB for each group, so a replica that returns needs a copy sooner.

**What is left.** A node that release 0.6 has filled has no reserve, and needs some room from its operator once. A replica whose state is unreadable trims nothing until it has a copy.
An image that is being sent counts against the spare room, but is not ended for want of it.
