# The change feed, and read-only workflows

## The problem

Users want a table or an index that follows the space. They need every committed change of a channel, in the serial order, on any
channel and with no set-up. So every commit must be recorded, also when nobody reads, while a purchase's CPU time and disk traffic are being cut.

Reports had a related problem. A workflow's observations must still be true when it commits, so one that summed a busy channel
and then waited never ended: 144 rewinds in 30 s. It needs the space as it was at an old position, which is the same history read backwards.

## Where the changes are kept

Only the last option was built. The others lost on paper.

| Option | Verdict |
| --- | --- |
| Read the Raft log | It costs a commit nothing. But a change is spread over a prepare and a later settle, the log is mostly journals, and keeping it for a day keeps about 20 KB a purchase on each replica. A copied or restored replica has no old log. |
| Read the finished workflows at their homes | Their attempts drop the deltas once they are decided, and a page would have to search every workflow. |
| A table keyed by channel and position | The cheapest to read. It adds a RocksDB write for each channel of each commit, on three replicas, and a delete for each later. |
| One log for the cluster, or feeds that must be registered | The first puts a group on every commit's path. The second cannot show what came before the registration. |
| **Keep the segments that snapshots already store** | Chosen. Each shard wrote its deltas in segments of 125 ms, and deleted them after 45 s. Now it deletes them after a day. |

A commit stores its workflow's id in addition, once on each shard that it changes. A segment's summary gets about 20 bytes more. There is no new command, message or sync.
The price is paid by readers: one who follows a rare key of a busy shard reads whole segments, and all channels share one retention.

## Order without sorting on write

Segments hold commits in the order in which they were applied. That is nearly the serial order, but a commit whose coordinator was down is applied as late as the outage is long.
Our first idea was to read from the first segment above `after` until the page is full. That cannot know when to stop, since any later segment may hold a lower position.

So each summary has its segment's lowest and highest position and a 64-bit Bloom filter of channel names, and each block of 256 segments has a summary of the same form.
A page opens blocks and segments in the order of their lowest positions, and is complete below the next unopened one. A day is at most 2,700 blocks, which a leader loads
at the first search and not at its election.

A page is also a read at a new position: it confirms the lead, waits for the holds on its channel, and leaves a footprint. That is why no commit can appear below `next`.
`next` is never the position of one of the channel's commits, because a read at P excludes the commit at P and so does `after=P`.

A long poll waits at each shard for a hint, and then reads again. All readers of a name on one lane share those polls.

## Splits, restores and upgrades

- A split copies the segments with everything else, and each half reports only its own keys. A position needs no shard map, so it survives.
- A backup has the segments too. The hard case is a reader that is *ahead* of the backup: it has seen commits that no longer exist. The restored cluster used to count on from the
  backup's term, so its positions could equal ones that the old cluster had given out later. Now it jumps to a new range of terms, and answers 410 for positions in between.
  The first version took the jump from the clock and assumed that terms are small. They hold a Raft term in their upper half, which the simulation showed within 15 seeds.
- The stored form changes, so a logged command switches it on, as format 5. That command also carries the retention, so all replicas drop the same segments.

## Read-only workflows

| Option | Verdict |
| --- | --- |
| Keep claims, and check them at an old position | It needs the same history, and still rewinds while the first looks are provisional. |
| Pin the snapshot at every shard | A pin is a lease that a workflow holds for days, on shards that it may never read. |
| Start again with a new snapshot when the old one is gone | It would repeat calls with other figures, and may never end. Such a workflow aborts as `snapshot-too-old`. |
| **Journal the position, and undo the kept changes** | Chosen. Each finding carries the position in place of claims, so replays and checkpoints need nothing else. |

A wrong guess: the snapshot was first fixed by the first *look*. A look that finds nothing is not journaled, so a workflow that waited for a tuple saw it only if it happened to be
loaded again. Now the first match that *ends* fixes the snapshot, and until then the workflow waits like any other. That also lets a report wait for "the day is closed".

## What it costs

Standard purchases at 400 a second on three nodes, 60 s of warm-up and 180 s measured. The commit before and the commit after ran side by side, once, on a busy machine. Nobody read the feed.

| For each purchase | Before | After |
| --- | --- | --- |
| Commands | 11.00 | 11.00 |
| Packets | 44.9 | 44.7 |
| Syncs | 13.7 | 13.6 |
| Bytes between nodes | 33,277 | 33,331 |
| Bytes written, all replicas | 69,676 | 68,966 |
| Bytes of state on disk | 3,832 | 3,915 |
| CPU, ms | 7.27 | 7.25 |

The same two commits (0800ced and e496072) on a quiet machine, alternately and three times each: 3,000 a second on 12 cores, 35 s of warm-up and 20 s measured.
Each cell is the median and the range. Each median after lies within the range before.

| | Before | After |
| --- | --- | --- |
| CPU for each purchase, ms | 2.43 (2.35 to 2.50) | 2.40 (2.33 to 2.44) |
| Bytes written for each, all replicas | 14,123 (13,685 to 15,148) | 13,837 (13,664 to 14,267) |
| Answer-to-ack p99, ms | 33.6 (23.8 to 36.0) | 28.4 (23.5 to 29.1) |

Those runs end only 10 s after the first segments are archived, so they show the cost on a commit's path and little of the cost of keeping.

Reading, with one Python client on the busy machine: a long poll had its change 3.4 ms after the ack at the median, and 21 ms at p99 (300 commits). A backlog of 200,000 changes
took 2.3 s in pages of 1,000, and 1.2 s in pages of 10,000.

**Not measured:** hours of load with a full archive, where compaction rewrites old segments; and what readers cost purchases. A reader's footprint makes the commits that race it fetch a second position.

## Checks

The simulation follows channels through every fault, split and restore, and the rule `CHANGE_FEED` compares each page with the commits between its positions. It also runs reports, a few of which
outlast the 45 s. Six [planted bugs](planted-bugs.md) are caught. A run is too short to fill a block or pass the retention, so `ArchiveTest` does both, with very late commits.
`PostgresMirrorIT` and `ReportsIT` use real processes.

## What is left

- A report that reads after a long wait undoes all later changes of the channel's name again for each page. On a busy channel with many tuples that is slow.
- There is no filter by key, and no feed over several names in one request.
- A shard drops old changes only while it applies commands, so an idle one keeps them longer.
