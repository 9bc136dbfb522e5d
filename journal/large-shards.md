# Large shards

**Problem.** The target has 25 GB in a shard, and 10 million parked workflows. The most that had been tried was 8.6 GB and 500,000, and lookups were known to slow down beyond 128 files.
All figures are from single runs on three cores of a shared machine, with the files in the page cache. The rigs are in `experiments/large-shards`.

## Two cliffs in RocksDB

`BigMerge.java DIR 5000,5000 70 546 20`: a state of 10 GB must merge its two runs, under 20 MB a second of random writes. A small one beside it gets half as much.

| Worst 10 s | Writes, MB/s | Longest write | Absent key: median, p99 | Present key |
| --- | --- | --- | --- | --- |
| Before | 6.1 | 223 ms | 202, 778 µs | 244, 1,152 µs |
| Files stay open, and filters have larger parts | 16.5 | 136 ms | 33, 95 µs | 76, 368 µs |
| And more threads while files pile up | 20.0 | 18 ms | 20, 82 µs | 59, 359 µs |

- **Open files.** A state may now have a fiftieth of the process's descriptors, and files are of 256 MB. No limit at all would let small blob files use up the descriptors, which ends the node.
- **One thread for compactions.** This one was not expected. A merge of 10 GB holds it for a minute, in which no state on the node merges its new files. Each is searched by every lookup, and at 20 RocksDB throttles the writes.
  `BackgroundPace` adds threads only then, so a usual load still has one. A pool for the bottom level would miss the long merges above it.
  Levels would bound each merge, but the filler, which uses them, made obsolete files faster than 96 MB a second for 55 MB of new data, even with ascending keys.
- **Obsolete files had no bound.** They are deleted at 96 MB a second, and the ratio that was to lift that counts them in its own total. A moved replica of 4.7 GB took 8.6. They may now take a quarter of the free room.
  The filler showed that the ratio works, from 11 GB of them to none. `BackgroundPaceTest` covers it.

**What partitioned filters cost.** An absent key, with four runs and a cold CPU cache:

| | µs |
| --- | --- |
| Parts of 4 KB, as before | 8.8 |
| The same in a `HyperClockCache` | 9.1 |
| **Parts of 32 KB** | 6.9 |
| Whole filters | 3.6 |

Whole filters are quickest until they no longer fit, and then each miss reads a megabyte or more on a lane. So the 2 µs of old are not back.

## Ten million parked workflows

`large.py JARS DIR 10000000 2320 idle load100 restart`. `Fill.java` applies recorded commands to the real `Home` and `Database` of a stopped node, at 22,000 workflows a second. A real node then starts on that.
So the state did not grow to 25 GB by its own compactions, and no merge of all of it was run: that needs 50 GB of disk.

| Parked | On disk | From start to commit, three times | A reply, and a tuple, then wake theirs in |
| --- | --- | --- | --- |
| 100,000 | 0.3 GB | 3.0, 2.6, 2.7 s | 0.1 to 0.2 s |
| 2 million | 4.7 GB | 3.7, 2.4, 2.5 s | 0.1 to 0.2 s |
| 10 million | 25.4 GB | 3.3, 2.5, 3.6 s | 0.2 to 0.3 s |

What grows is the scan that sends the waits for tuples again: about 5 s of CPU for a million, in the background.
Eight clients then woke random old workflows and parked new ones, 270 to 530 times a second for 100 s. The median was 4 to 13 ms, the worst 226 ms, every result was right, and the process stayed under 1.8 GB.

At 2 million, moving the only replica took 152 s, which is the limit of 48 MiB a second on 7.7 GB before compression. A split copied for 82 s and paused for 16 ms. Its sweeps took 130 s, and the compactions 40 more.

### Waits without room

The first such run had waits of 27 s. A million waits for tuples do not fit in 4% of the heap, and the rest were polled. Worse, the poll only counted claims without conditions, so one with conditions
never woke while the room stayed full. And by the code, a scan that outlasted the lease began again from its first workflow.

Now the shard keeps a filter of the channels that it refused, two bytes a claim, and tells the home of changes every 100 ms. The home finds the waits in its index by channel, and sends them again. The shard counts
those that still have no room, if that is cheap, and lets a scan end. The p99 of the run above is these 100 ms. `ManyWaitsTest` failed before in all three cases. The long scan has no test.

| What lost | |
| --- | --- |
| Listing all changed channels for ever, as during a scan | Each home would seek once for every change in the cluster. |
| Evicting the oldest watches | It still needs a way to wake those. |
| Telling at once | A busy channel would cost every home a round trip a commit. |

Left: a crowd of 16 or more on one channel is sent again only once between polls. A claim without room whose count needs a counter, or that comes after its batch has examined 65,536 tuples, is still not looked at until there is room.

## Restores

A restore from a file inflated it twice on one thread, had four pieces in flight, and stopped reading whenever the next piece's shard was busy. Now each gzip member has its length in its header, as in BGZF, so they are
inflated side by side, and the file is still a gzip file. Each shard has a queue, and the window grows from 4 to 32 pieces while they are quick. Pieces of this release skip `ImageConverter`.

| 300,000 workflows in 8 shards | Bytes | Verify | Restore, with its verifying | CPU of the node |
| --- | --- | --- | --- | --- |
| Before | 1,179 MB | 5.6 s | 20.7 s | 28 s |
| After | 1,024 MB | 3.0 s | 14.3 s | 22 s |

The records shrank between the two for other reasons, so for each byte the restore gained only a fifth. The three cores were then full, so the window's gain was not measured.
All bytes still pass through one command and one node. Sending each piece to its shard's leader is next.

## A second reader's drills

These ran on real nodes at ddeeee6f.

| Drill | Result |
| --- | --- |
| Three nodes with a folder archive went from 1 to 4 shards by themselves under writes. The splitting leader was killed four times. With a retention of 12 s, the splits' images and the abandoned ones were pruned. | The cluster and a restore of the archive each had all 2,742 acknowledged transactions, whole and once. |
| The same with two kills and a retention of a minute, so that the splits' images were still there | The archive verified, and its restore had all 2,805. |
| A restore of 46 MB from a file was killed three times, and a node once. | The fourth run had all 2,182 up to the backup's position, and five that had been running then. |
| One node, a shard of 726 MiB, 1,025 MiB free on a tmpfs, `reshard --shards 2` | The copy took more than the size and a quarter that it had asked for. It stopped with 84 MiB left, and waited for room. Nothing was lost, but 600 MiB of the copy stayed. |
| The same with `--auto` | It waited at 1,562 MiB, and split at 1,966. At its peak it took 1,561, or 2.2 times the shard. So 2.5 is no more than is needed. |
| Later, with every split asking for 2.5 times: a shard of 1,109 MiB, `reshard --shards 2` | With 2.3 times free it waited, and copied nothing. With 2.7 it split at the first try, took 1.7 times at its peak, and gave all of that back. |

Two faults of watches are bugs [610](bugs/610-watches-outlive-their-waits.md) and [611](bugs/611-costly-wait-never-wakes.md).
