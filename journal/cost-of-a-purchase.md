# What a purchase costs

**Problem.** At d5e6845 a purchase cost 1.7 to 1.9 ms of CPU at the sustained rate, and wrote 60 KB to keep 2. We aimed at 1 ms and 20 KB.
**The disk traffic fell as planned. The CPU did not fall at all**: the features added since then cost more than the steps below gained.
[The earlier figures](earlier-figures-ffe18162.md#what-a-purchase-costs) have each target with its result.

Times are for three nodes with 12 shards on 12 cores of a 32-vCPU AMD EPYC virtual machine that ran nothing else. Such machines
differ from each other by 10 to 15%, so only figures within one table compare. Profiles (async-profiler) and the tables marked "busy" are
from a shared machine, where only counts and proportions mean anything. Every run went through the checker, and none had a violation.

## The two forms of the store

[A workflow's stored form](stored-form.md) came first: each answer is stored once. Answers that trickle in are now written 3.2 times,
for 16 to 18 (`bench trickle`, one run, busy). Then we built both forms for the histories of finished workflows.

- **Keys.** A history stays in its workflow's record in RocksDB. Purging reads each record and writes it again without its history.
- **Segments.** Histories are appended to segments of 32 KB, and the record keeps the outcome and a reference. Purging deletes a
  segment unread. A segment is a value in RocksDB, so recovery, copies, diffs and backups did not change.

The first author's figures were lost, so these were taken again: one run of each commit, busy, with the same 26,452 purchases.

```sh
./fermata bench --rate 400 --shards 4 --warm-up 25 --duration 40 --seed 7 --node-flag=--lanes=1 --node-flag=--journal-retention=10s --node-flag=--outcome-retention=1h
```

| For each purchase, on all replicas | Written, KB | Of that, the log | State on disk at the end, KB | Syncs |
| --- | --- | --- | --- | --- |
| Keys (`9ea6d3d`) | 109.9 | not counted | 7.0 | 12.3 |
| **Segments** (`cd93870`) | 109.3 | not counted | 5.5 | 12.0 |
| And the log in files of its own (`df9a961`) | 59.1 | 47.3 | 5.6 | 11.5 |
| And Zstandard, with running records out of blob files (`84557f6`) | 61.6 | 49.6 | 3.0 | 11.8 |

Segments keep a fifth less, and make purging independent of what is purged, so they stayed. They did not reduce what is written, and their
CPU was the same within the noise (5.9 and 5.7 ms). **Wrong guess:** that the store's form was worth 0.4 ms. What halved the writes
was the log. The form that lost is `9ea6d3d`. We did not build the third form, in which the Raft log's own files are the store.

At this rate nearly every entry has a sync to itself, and a sync writes at least one block of 4 KB. So the bytes follow the syncs:
102 KB of log at 25 purchases a second, 17 to 26 KB at 1,000, and 7 KB at 4,500. Sharing a block between two syncs would let a torn write
harm one that was acknowledged, so we left that.

## Where the CPU goes

First we compared d5e6845 with `4b396e2`, which has the storage steps and also the new scheduler, the watchdog, the failure detector,
retries and Netty's HTTP/2 server. One run each.

| Purchases a second | d5e6845: CPU ms, p50 / p99 ms | `4b396e2` | Commands | Syncs | Packets | Socket writes |
| --- | --- | --- | --- | --- | --- | --- |
| 4,500 | 1.70, 19 / 38 | 1.95, 24 / 43 | 10.4 | 0.3 | 14 | 4.4 |
| 1,000 | 5.59, 3.5 / 9.1 | 6.30, 5.7 / 10.5 | 11.0 | 4.6 | 41 | 31 |
| 25, never warmed | 31.3, 5.5 / 12.6 | 35.0, 6.4 / 13.7 | 11.6 | 26.5 | 77 | 71 |
| 2,000 with quotes of 4 KB | 4.27, 19 / 123 | 5.13, 20 / 52 | 10.8 | 1.0 | 19 | 9.0 |

No one feature made the difference. Profiles of both at 3,000 a second show about a point more in each of compaction, the collector, the
home's call table, the scheduler, HTTP/2 and the log's compression, and four points less in the log's thread.

At 2,500 a second the largest single items are writing the state (4%), the collector (5%) and flushing (3.5%). The program and its
interpreter take 12%, applying commands 17%, and no method more than 3%. The same code costs three times as much at 1,000 a second as at
4,500. We take that for cold caches after each wake-up, but had no hardware counters to show it.

## The steps

| Step | What it removed | How well we know |
| --- | --- | --- |
| A lane's repeating timers fire together | Wake-ups: by their periods, about 190 a second on an idle lane became 80 | Reckoned, not counted |
| A forget shares the entry of a decision, and a settle waits up to 8 ms for another command | Syncs at 25 a second fell from 27.3 to 24.9. Packets at 1,000 fell from 40 or 41 to 36 to 40 | Counts, in seven runs after and two before |
| The leader remembers when the next batch is due for purging | A read of the store at each tick: 1.1% at 25 a second | A profile |
| The log's index takes frames in batches | 2.4% at 1,000 a second before; 0.9% at 3,000 after | Profiles at different rates, so not well |
| LZ4 for blob files | With quotes of 4 KB, flushing was 13% of the CPU, mostly in compression | A profile |
| Blocks of 16 KB, and Zstandard's level 1 | Writing one shard's real state as a table: 492 to 241 ms, and 28.4 to 27.1 MB | One run of a small program |

**Together they do not show in the CPU**, whose runs differ by more than they gain.

A settle is not kept back if a reader, a watcher, a queued contender or a reader of the change feed waits at its shard. A find ignored holds until [bug 109](bugs/109-rewound-just-after-an-ack.md),
so on a channel that has one it first waits for the settles that were kept back. Otherwise a workflow that starts just after a commit would miss it, and rewind.

**A mistake.** The scrubber compared each blob file's header with the compression of its own build. So after the change to LZ4, a node that
was upgraded in place reported its state as damaged, and copied it. The independent check found that. A storage setting can be a stored format.

## What lost

One run each at `f4ee05f`, which has the first five steps and the longer saves below. Each cluster was warmed at the first rate.

| CPU ms, p50 / p99 ms | 5,500 a second | 1,000 | 25 |
| --- | --- | --- | --- |
| As it is | 1.92, 35 / 97 | 5.90, 4.4 / 9.1 | 25.2, 4.0 / 8.8 |
| The JVM's own limits on inlining, and wider type profiles | 1.89, 32 / 108 | 5.82, 4.4 / 8.5 | 20.7, 3.6 / 5.5 |
| Turns 0.4 ms apart at most, for 1 ms | 1.98, 29 / 104 | 6.01, 3.9 / 8.3 | 20.1, 3.2 / 5.8 |
| A touched heap of 4 GB for 2, and huge pages for code | 1.79, 29 / 73 | 5.66, 3.9 / 7.4 | 20.1, 3.7 / 5.8 |
| Two lanes that never rest | | 4.74, 4.9 / 17.5 | 17.0, 3.4 / 4.5 |
| One lane that never rests | | 3.51, 5.3 / 16.2 | 16.4, 3.2 / 5.5 |

- **Fewer threads at a light load.** We designed lanes that move between threads with their sockets. The last two rows bound its gain, since they
  also share their links. At 25 a second that is a fifth, or 0.1 core in the whole cluster. At 1,000 it doubles the p99. A runaway program would also stop
  all lanes at once. Not built. `--lanes` gives the same trade by hand.
- **A larger heap** was the only setting that helped, and it doubles a node's memory. It is left to the operator.
- **Saving every 1.5 s while little has changed** ([the patch](experiments/cost/small-saves.patch)). It took the bytes between nodes at 25 a second
  from 36 to 30 KB. But a follower that had lost diffs then took longer to return to them, and two cases of `DiffsTest` failed. We dropped the change.
- **Sending entries at once to a bare majority**, and to the third replica in batches. By counting wake-ups it might save 15% at 1,000 a second.
  But a commit would no longer take the faster of two followers, and only one of them could be elected at once. [Built later, and it lost](light-load.md#what-lost).
- **Logging the start with the first append.** It saves one entry of about eight at a light load, and nothing where entries are shared. A worker would
  then run an input that the log may never have, so the append would need to prove which start it belongs to. It was [built later](fewer-steps.md).

### Starting workflows in batches

The same code costs a third as much at a high load, so we guessed that it is cheaper for running several purchases in a row. No commit waits
for a start, so each lane kept its starts until the next multiple of 10 or 25 ms ([the patch](experiments/cost/batched-starts.patch), for `5d74040b`).
One run each, on a quiet machine.

| CPU ms, answer-to-ack p50 / p99 ms | 4,500 a second | 1,000 |
| --- | --- | --- |
| As it was | 2.14, 29 / 55 | 6.04, 6.0 / 17 |
| Batches of 10 ms; the host was short of processors | 2.35, 107 / 286 | 6.21, 8.5 / 14 |
| The same, with huge pages for code | 2.15, 30 / 66 | 6.06, 7.6 / 16 |
| Batches of 25 ms | 2.14, 32 / 131 | 6.23, 7.4 / 14 |
| 10 ms, three lanes and 9 shards | 1.99, 43 / 73 | 4.80, 8.0 / 13 |
| 10 ms, two lanes and 6 shards | 1.69, 81 / 135 | 3.59, 11 / 20 |

**It gained nothing.** Even two saturated lanes, whose writes to sockets were three times as full, cost 1.69 ms. So no amount of batching
leads to 1 ms. We also listed the copies of diffs, the JSON parser, timers and streams in a profile. None was worth more than 1%.

## A benchmark that found a bug

Our first closing comparison had a p99 of 8 to 13 s at 4,500 a second, three times in three. We suspected the larger blocks, but the profile was
unchanged, except that the collector had a quarter of it. The clue was in the counts: every purchase of the warm-up had committed, where a cold
cluster always refuses some. A new rule had put workflows of more than 32 revisions behind the starts, and revisions begin at the time of the start. So every
workflow counted as long-running, and nothing was ever refused. Its unit test had made up a revision of 3. The new case takes one from a real record.

## The result

d5e6845 and `8587ca9` ran in turn at 4,500 a second. These are all the runs, in their order. The host was short of processors
during the first three, so only the last pair says much, and **it has the new code 19% dearer, with a far longer tail**.

| | Waited for the host, s | CPU ms | p50 / p99 ms | Refused |
| --- | --- | --- | --- | --- |
| d5e6845 | 231 | 2.79 | 287 / 908 | 6,898 |
| `8587ca9` | 212 | 2.23 | 184 / 743 | 0 |
| d5e6845 | 145 | 2.87 | 260 / 529 | 7,038 |
| `8587ca9` | 5 | 2.66 | 118 / 1,845 | 0 |
| d5e6845 | 2 | 1.99 | 27 / 53 | 0 |
| `8587ca9` | 1 | 2.37 | 42 / 144 | 0 |

The light loads are from the comparison that found the bug, so `1bf6892` had it, and had just been overloaded. Three runs each, in turn.

| | d5e6845: CPU ms | p99 ms | `1bf6892`: CPU ms | p99 ms |
| --- | --- | --- | --- | --- |
| 1,000 a second | 6.23, 6.33, 6.09 | 12.2, 9.6, 9.9 | 5.98, 6.19, 6.03 | 9.4, 12.0, 11.5 |
| 25 a second | 20.0, 24.8, 19.4 | 6.4, 6.5, 5.6 | 24.1, 30.8, 27.8 | 6.1, 8.1, 8.3 |

The driver and the stubs used at most 3.5 of their 20 cores, so the nodes were the limit. We did not time the steps one by one,
or compare with the baseline again. The runs beside the peers and [for ten minutes](earlier-performance-e4285b24.md#ten-minutes) came later.

## What is left

- **The collector in overload.** Once a backlog passes the heap's soft limit, collecting takes 25 to 47% of the CPU, at d5e6845 as well. A soft limit that
  follows the live data is the next thing to try.
- **A purchase that waits is written twice**, once while it waits and once when it ends. By the profile the first write is about 8% of the CPU.
- A put still looks up its tuple (1.3%), and an input is parsed three times (2%).

## In closing: the new hot path

The aim was three times the rate of c80dc072 for 0.35 of its CPU, and 100 KB. **It is missed.** At 4,800 a second on 12 cores a purchase costs 2.1 ms for 2.4, and 430 to 470 KB for 780.
Its p99 is 33 to 54 ms, for 156 to 222. The roofline is a skeleton with only the unavoidable work: 0.46 ms at 12,000 a second, and 1.05 ms at 4,500.
So we are **twice the skeleton at an equal rate, and 4.5 times at its best**.

| Layer | The attempt | Its gain | What is left, and its floor |
| --- | --- | --- | --- |
| [A running workflow](running-workflow.md) | One sealed `Phase` for home and worker, and a leaner stored form. One shared object could not be had | 64 to 40 KB. No time shown | About 215 µs of cache misses. The floor is 14 KB, and by a guess 40 µs |
| [Commands and messages](lanes-and-the-log.md) | Entries encoded into the log's buffer, a short window, pipelining | About 50 KB, and half of the median wait | Frames, envelopes and entries take 83 KB to send 33. No command or message was removed |
| [The interpreter](interpreter-garbage.md) and [JSON](json.md) | No notes, facts built once, binding from tokens | 317 to 39 KB, and 54 to 20 | 150 kinds of small object. The floors are 14 and 7 KB |
| [The commit](cost-of-a-commit.md) | Arrays for maps, and no packet within a lane | 39 to 29 KB | About 200 µs, for an aim of 120, and two replicated writes |
| [HTTP](cost-of-a-call.md) | One buffer for a turn's frames | 152 to 83 µs, and 21 to 11 KB | Netty's codec has 22 KB. Of 260 µs with the gateway, 60 are the kernel's |
| [Admission](admission.md) | One at the door and one at the home | In overload, about 7,000 commits a second for 5,300 | About 50 µs, for an aim of 30 |
| The special cases | Each switched off | None: three pay, and the fourth is one line | |
| MicroRaft | Profiled | Not replaced | 20 to 34 µs |
| [The JVM](jvm.md) | Collectors, huge pages, compact headers, the AOT cache, compiler threads | Only huge pages for code and a larger heap were kept | A cold start takes 15 to 16 s, and 10 with C1 alone. ZGC's wide pointers are a fifth of the garbage |

The last profile, of three nodes on four crowded cores at 700 a second, had 419 KB. Its largest row, the frames that are read, is 8% of that, and only four rows pass 10 KB.
We removed two rows: 5 KB of empty protobuf maps, made each time that a service's limit was looked up, and 5 KB for a second copy of each diff. The total was not measured again, and
by those rows **400 KB is missed too**, by 20 to 60.

**The bottleneck is the breadth of the path**: nine commands, a dozen packets and three lookups in RocksDB for each purchase, through code and data that have gone cold in between.
Apart from those that write to disks and sockets, no method of ours has over 3% of the CPU. The two large steps that are left are to make the log the store of young workflows, which is worth at most 3%,
and to commit in one write, which shortens the wait but saves little CPU. Neither closes the gap.
