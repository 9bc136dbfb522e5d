# A backup at one position

**Each shard's leader freezes an image of its store, and only then is the position taken. The tail of each log adds what
committed below it.** No commit waits, nothing goes through the old cluster's logs but one empty entry for each shard, and
without a backup the main job pays a test for null on each write and each command.

## The problem

A copy of each shard at its own moment is worthless: a purchase would be paid on one and not ordered on another. And the
space is the easy half. A workflow that committed just above the position must come back *running*, with its calls, though
by the time that anyone reads its record, ending it has cancelled those calls and dropped its checkpoints.

## Options

Only the last was built, so the others lost on paper.

| Option | Why not |
| --- | --- |
| Page through a snapshot read, then list the workflows | A snapshot lives for 30 s, and each page undoes all deltas since. It loses the order of a queue. Workflows above the position would have to be un-ended. |
| Hold back all commits, copy, let go | Easy to reason about. But every ack waits for four rounds over all shards, so the slowest shard sets the p99, and a backup that dies needs a lease. |
| RocksDB's snapshots for the image | No limit on what may change meanwhile. It needs a new verb in the disk port, the write-behind layer and the simulated disk, and still needs the tail. It [replaced the copy on write](large-shards.md) later. |
| **Copy on write in memory, and the log's tail** | Chosen at first. |

## Why the cut is exact

1. Every image is taken before the position P exists, so none holds a commit above it.
2. A commit below P had its holds granted and its attempt proposed before P was handed out. So those entries come before
   the first one, in any log, that mentions a position above P. Up to there the tail is kept as it is.
3. A shard is sealed once the attempts and holds that it had after P are over. So its tail has every decision below P.
   After the first mention of a higher position, only those are kept.
4. A restore writes the image, applies the tail with the ordinary state machines, and aborts the attempts that are left.

Nothing is un-ended, since nothing above P is ever applied. Three things did not follow from that, and each got a rule:

- **A child could fall between two shards:** started on one after its seal, and ticked off on the other before. The tail
  leaves out the ticking off, and a child's start now names the position that promised it.
- **A cancel that lost** to a commit above P would win when replayed without it. It is left out.
- **A cancel that won** against a decision below P must stay, however late. Otherwise the home commits what the shards dropped.

Writing this down showed a fourth: a program deployed between the position and the last seal could be missing for a workflow
that is there. The backup looks, and fails.

A workflow that changes no tuple takes its position from a check, with no hold, and tells its home later. Nobody can wait
for what nobody knows of, so it could come back as running. A home now [logs a fence](bugs/ending-below-a-backup.md) before the seal,
and refuses such an ending from then on.

## Restoring

Our first idea was to restore into any empty cluster. That needs a test for "empty", and a way to close a leader that may
have proposals in flight. Founding the cluster *as* a restore needs neither: its first view names the backup and says
`restoring`, shards are led by a restorer that can do nothing else, and one change of the view opens them all. That view also
gives the new sequencer the old one's term to count on from.

The price of copying stores and not tuples: the number of shards cannot change, and a backup is tied to the stored form.

## What checks it

`BackupCutTest` cuts through transfers, racing cancels and chains of children in virtual time, loses packets, and restarts a
node during the restore. 100 seeds passed. With one rule taken out:

| Mistake | Seeds that failed, of 40 |
| --- | --- |
| Keep the whole tail | 40 |
| Keep nothing after the first higher position | 40 |
| Seal without waiting for open commits | 37 |
| Keep a cancel that lost | 37 |
| Drop a late cancel that won | **0** |
| Keep the ticking off of children | **0** |

We expected the seeds to find all six. The last two rest on reasoning, and `LogTailTest` only pins them.

`BackupIT` does it on real processes under 60 purchases a second, splices the two clusters' histories at P, and gives them to
the shared checker. In its first run 448 workflows were finished, 56 ran again and 172 were absent; 159 keyed calls were
repeated, and every rule held. It also passed with `-Ddawdle=40`, where the reader stops for longer than a snapshot lives.

By hand, once, on a busy machine: an idle cluster with 153 MB was backed up in 7.0 s to a file of 88 MB, and loaded in 8.4 s.
A node that was killed during a second backup made it start again, and that file restored all 75,000 tuples and a waiting
workflow.

## What it costs the purchases

One run at 4406f6e: three nodes on 12 cores, `fermata load --rate 1000 --ramp 20 --duration 90`, and two backups from other
cores. Answer-to-ack is in ms, for windows of 5 s. Nothing was refused.

| | p50 | p99 | Most |
| --- | --- | --- | --- |
| While 163 MB were read, in 3.2 s | 18.6 | 97 | 147 |
| While 230 MB were read, in 4.1 s (two windows) | 22.1, 17.2 | 41, 40 | 69 |
| The 15 other windows | 10.9 to 15.9 | 20 to 33 in twelve; 60, 68 and 76 | 104 |

So the median rises by about half and the p99 two to four times, for as long as the reading lasts. The three odd windows
show that one run cannot say more. At the highest sustained rate it has not been measured.

## Limits

The copy on write kept at most 64 MiB of former values, and only on the shard's leader, so a large and busy shard could not be backed up.
The image is now [a snapshot of the disk](large-shards.md).

## Stopping a node

Handing over leads does nothing for a node's calls in flight: they die with it, and a once call is then lost. So a node that
is told to stop also takes no more workflows, and sees its calls through.

The first version gave that 4 s in all. `RollingRestartIT`, on a machine with a load of 90, lost the quotes of 6 of 3,237
purchases. The history showed their calls leaving 0.3 s before the node stopped, while the cluster took seconds over each write.
So the 4 s now count from the last send, and the cluster gets 20 s. The same test then lost and repeated none of 14,110 calls.
