# Waking less, and what held up the syncs

**Problem.** Once [followers stopped applying](followers-take-diffs.md), a quarter of a node's CPU at 2,000 purchases a
second went on small things: syncs 9%, writes to peers 7%, sleeping and waking 5%, reads 3%. At 2,600 the
lanes used 47 to 64% of a core each, and spent another 15% waiting for one, though three cores were idle on average.

## Resting

A lane that has ended a turn can sleep out the rest of a fixed time, deaf to its sockets. Nobody has to wake it, and its
next turn has more to share each write. The log's thread does the same between syncs, for twice as long. An ack still waits
for its syncs; they only begin later.

Three nodes on 12 cores of a quiet machine, 12 shards. In each row one cluster switched between the three settings every
two seconds, seven times over. The wait is from answer to commit at the home, so a client sees about 3 ms more.

| Rate | No rest: CPU ms, p50 / p99 ms | Turns 0.5 ms apart | Turns 1 ms apart | A lane's use of a core |
| --- | --- | --- | --- | --- |
| 1,000 | 5.98, 3 / **10** | 4.22, 7 / 11 | 3.33, 12 / 20 | 37, 27, 20% |
| 2,000 | 4.23, 5 / **16** | 3.42, 9 / 18 | 2.56, 15 / 23 | 53, 41, 31% |
| 2,000 | 4.07, 4 / 15 | 2.81, 8 / **13** | 2.23, 14 / 22 | 51, 37, 28% |
| 3,400 | 2.76, 7 / 30 | 2.35, 11 / **24** | 1.95, 17 / 65 | 58, 50, 40% |
| 4,000 | 2.45, 10 / 97 | 2.28, 14 / 96 | 1.95, 19 / **34** | 61, 55, 47% |
| 4,500 | 2.28, 14 / over 119 | 2.11, 15 / 60 | 1.90, 21 / **57** | 59, 57, 50% |

A p99 here rests on 13 s, so one stall can decide it; the 65 is probably that.

Resting always saves CPU and always lengthens the median. It shortens the p99 only where cores are scarce, and the p99 comes
first. So `BatchWindow` begins to rest when the lanes average 35% of a core, and reaches 1 ms at 52%. The first version went from
25 to 45%, which the table showed to be too eager. It goes by the mean of a node's lanes, so that one hot shard on an idle
machine is not slowed.

On a busy machine, spacing only the syncs by 1 ms gained nothing (3.65 to 3.74 ms against 3.61 to 3.72, at 2,500 a second).
Turns 2 ms apart took the median to 28 ms, and the p99 to 45 ms or more.

## Syncs without metadata

An append changes a file's length, so its sync writes the inode too. 6 KB at a time, 2,000 times, in two runs:

| | CPU µs | p50 µs |
| --- | --- | --- |
| Append, `fdatasync` | 195, 197 | 740, 736 |
| **Write over an old file, `fdatasync`** | 76, 77 | 265, 300 |
| The same with `O_DIRECT` and `O_DSYNC` | 79, 61 | 317, 265 |

So RocksDB now reuses the log's files, from the third 16 MB on. We did not measure that apart in a cluster. A log of our own
would also save writing each entry a second time, into a table that is nearly never read. By the profile that is 2 to 3% of
the CPU, which is not worth a recovery of our own.

## The tail was deleting files

At 3,000 a second the p99 of five seconds was either 28 to 39 ms or 89 to 179. Timing every task and sync showed no long
turn, but syncs of 30 to 90 ms on all three nodes at once, every 13 s. That is how often the log is compacted.

**Wrong guess: that compaction's writes were in the way.** Beside a loop of syncs, writing 256 MB delayed none by more than
4 ms. Deleting 256 MB let 12 syncs through in 60 ms, as the file system tells the disk of each freed block (`discard`).
Shortening the files by 4 MB at a time left all but one sync within 2 ms, so RocksDB now deletes like that, at 96 MB a second.
In a repeat of the run the stalls no longer came every 13 s. The machine was by then far busier, and there were still four
of 22 to 53 ms in 58 s, at no regular interval. We do not know how many of those were ours.

Compactions also move only the oldest quarter of the blob files, not the oldest half. That was not measured.

## Left alone

- Pinging one follower for a confirmation, not both. All of Raft's own work is about 3%, and the slower follower would be in
  the tail.
- The overlay's tree, and asking RocksDB for keys that are new. With only leaders applying they are about 2% together.
- A save still holds its lane, for about 3 ms on average at 2,000 a second, and at times for 10 to 14 ms at 3,600. Most of that has
  since [moved ahead of the save](shorter-tails.md#saves).
