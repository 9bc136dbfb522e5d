# A running workflow, at its home and its worker

## The problem

`Run` had 961 lines and three state enums, `CallTable` 900, `WorkflowState` 763 and `Delivery` 628. Whether a workflow was parked, committing, paused or ended was
spread over six fields of a protobuf builder, which each transition had to clear by hand. The three packages also allocated 64 KB a purchase, and half of that in writing records.

## One object, or one rule

The plan was one object, shared by worker and home. That was not built.

| Option | Verdict |
| --- | --- |
| One mutable object | The worker runs ahead of the log, and may be on another node. What the home saves must depend on the log alone. So the object would need two versions of most fields, and a second path for remote workers. |
| One sealed `Phase`, with one rule, `Phase.after(append)`, that both apply | **Chosen.** On one lane the two also share every intent and answer, which are immutable. |
| A list of effects from each command | A new leader must derive its effects from the state anyway, so that would be a second way to the same. |
| Calls by number in appends and answers | Only the home knows the numbers, since evictions free them. All lookups by key cost about 10 µs, mostly in cache misses that an array would have too. Not built. |

| Was | Is now |
| --- | --- |
| `WorkflowState` | `WorkflowState`, whose only way to another phase is `enter`; `Phase`; `Chronicle`, for people; `OperatorFence` |
| `CallTable` | `CallTable`, `AnswerLog`, `Handover`, `CallMigration`, `CallReports`. `CallPages` has all of the stored form |
| `Delivery` | `Delivery`, for stages and the queue; `PastSends`, for retries and keys; `Notices` |
| `Run` | `Run`, `HomeLink`, `ClaimChecker`, `HistoryAssembly`, `Finish`, `RunMemory` |

**It did not get smaller.** The four files went from 3,252 lines to 2,489, but with their new neighbours the lines of code rose from 2,661 to 3,051. Each rule was there for a promise, and none could go.

## Cost

All is from `experiments/cost/one-thread`, on a crowded machine, for `home.state`, `home.leader` and `worker` together. Its times swing by 40% between runs, so they are also given as a ratio to
the harness's own disk and clock in the same run. Each row is one run. Other layers changed meanwhile.

| | KB | µs | Ratio |
| --- | --- | --- | --- |
| Before | 64.4 | 201 | 1.25 |
| Restructured | 62.1 | 140 | 1.24 |
| The stored form, timers and lists | 41.4 | 179 | 1.07 |
| Bodies read in place, and labels front-coded | 39.5 | 182 | 0.97 |

A purchase's commands went from 7.9 to 6.7 KB, and its saves from 9.4 to 7.1 KB, both with the space's. Each change by itself, from the rows of the profiles:

| Change | KB | µs |
| --- | --- | --- |
| A stored call shares its answer and intent, in place of copies without their keys, and has its facts as plain fields | 8.7 | About 10 |
| A history has no labels, and is encoded straight into its segment | 7.3 | About 2 |
| Labels of a running workflow are front-coded, and the home derives them, so they are not logged | About 1 | Not shown; 0.8 KB less saved, and 1.2 less logged |
| Bodies are read in place for checksums and the store | 2, and with quotes of 4 KB the two rows had 168 | Those rows had 40 |
| Deadlines enter the timers' tree only in their last two seconds | 0.2 | About 5 |
| A worker's lists are linked through its runs, and seen answers are a list | About 2 | About 8 |

**The aim of 100 µs and 20 KB on real nodes is missed.** After the third row they showed 215 µs and 45 KB. The profile is flat, and its rows are cache misses: a call is about nine objects, which
go cold while the workflow waits. The floor is the bytes themselves: 6.7 KB logged and 7.1 saved, each encoded once, so about 14 KB, and by a guess 40 µs.

What would come next:

- **Never write a young workflow**, and let the log be its store. The write of a waiting purchase costs 26 µs and 10 KB here, and its 2.3 KB are paid again on each follower. It changes copies, backups and splits.
- **Hold a page of calls as its stored bytes.** That needs an encoder of our own, for perhaps 20 µs.
- **The lookup of a new id.** A filter in memory would have to cover a week of ids, which is what RocksDB's own filters do.

## The special cases

Each was switched off by itself (`experiments/cost/special-cases.patch`). Real nodes on three crowded cores showed nothing: two plain runs had medians of 12 and 19 ms.
So these are counts from the one-thread harness, for a purchase at 100 and at 4,000 a second.

| Without | Commands | Log entries | Keys written | Verdict |
| --- | --- | --- | --- | --- |
| Nothing | 10.1, 9.1 | 5.46, 1.90 | 13.5, 8.8 | |
| Early starts | The same | **6.33, 2.14** | The same | Kept |
| Deferred indexing | The same | The same | **19.4, 15.0** | Kept |
| The held 202 | **11.2, 10.1** | **5.96**, 1.90 | The same | Kept |
| Batched attempts | The same | 5.55, 1.91 | The same | See below |
| Writing idle records ahead of a save | The same | The same | The same | Kept: it is free, and shortens saves |

I had expected two of them to go. An attempt was batched only while votes were quick, and the harness's network is probably too slow for that, so its row says little. That guess existed
because a decision had to queue behind the attempt's write. Since the log is always pipelined, the guess is gone, and every attempt is batched. That was not timed.

## What guards it

Dropping labels at the end is right only for the first page of calls. Whether a later page is written after the end depends on when it was last written, which the cache decides.
`SavedBytesTest` now gives random commands to a home that keeps everything and to one that is reloaded after each, and compares responses and bytes. Its first version did not catch
that very mistake, since it seldom filled a second page.

## A second look, on real nodes

Three nodes of one lane shared three crowded cores with the driver, at 700 purchases a second. Six runs of one build cost 2.88 to 3.17 ms a purchase, so a gain under 0.2 ms shows only in a profile's rows.
[The patch](experiments/cost/home-layer.patch) has the switches. **None of these was kept, and the purchase costs what it did.**

| Idea | Its rows, µs a purchase | Result |
| --- | --- | --- |
| Never write a young workflow | 29 to 40 on the lane, and by its bytes a third of the 180 in diffs, writes and compaction | At most 3%. Merely skipping the write stopped the nodes, when a listed workflow was not in the store. A sound version must replay the log from before a save, and was not built. |
| No lookup of a new id | 34 to 44 | At most 1.5%, with a small store. Its switch ran only in that failed run. No filter was built. |
| One row for a fan-out's intents | Applying both appends takes 20, and encoding all commands 30 | Built [for stored pages](mass-approval.md), where a plain purchase has one open call and gains nothing. |
| The leader compresses entries and diffs once | +15 on the lane, +23 off it, −21 in the logs' threads | 33.5 KB between peers became **13.4**. It lost to compression in the transport, which changes nothing stored, and costs nothing on one machine. |

I had expected the young workflows to be worth 150 µs and more. All of `Home.apply` is 140 to 170, or 5%, so this layer cannot close the gap to 1.6 ms.

The special cases again, at 60 purchases a second, one run each:

| Without | Commands | Syncs | Packets | Median, ms |
| --- | --- | --- | --- | --- |
| Nothing | 9.8 | 12.0 | 37.5 | 8.6 |
| Early starts | 9.7 | **14.2** | **40.3** | 8.1 |
| The held 202 | **10.6** | 12.4 | 37.8 | 12.2 |
| Batched attempts | 9.7 | 12.3 | 37.7 | 10.6 |
| Deferred indexing | 9.7 | 11.7 | 36.4 | 11.5 |

The first two still pay. Batched attempts show nothing beyond the noise, but are one line. Deferred indexing saves keys, which these runs do not count. All four stay.
