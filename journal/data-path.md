# The data path of a workflow

The aim was to halve what a purchase costs in the interpreter, the worker, its calls and its home. **That was missed.** The standard purchase became about 7% cheaper on the lanes, by two comparisons of 4% and 3%.
A purchase with large quotes and a late approval became about a fifth cheaper in all. The one flat record for a step, from which we expected most, lost.

## Where the time went

A profile of the [yardstick](yardstick.md) at 804cb734, taken with async-profiler and scaled to the 1,740 µs that the lanes used without it. All threads together used 2,370 µs.
The floors are not measurements of a design, except where the table says so. They count what must be touched, at 0.2 µs for a cache line that has gone cold.

| Part | µs | Floor | How that was counted |
| --- | --- | --- | --- |
| Interpreter and program, with JSON and binding | 310 | 100 to 150 | Measured: the interpreter alone, with warm caches |
| Home's state and leader | 160 | 40 | Five commands, each of which touches about 40 lines |
| HTTP/2 codec, both ends | 120 | 40 | Fifteen exchanges. Streams of our own once measured a third less |
| Writing records and histories | 80 | 15 | Copying 7 KB, in three writes |
| Calls and the HTTP client | 65 | 25 | Twelve hashes, and eight lines for each answer |
| Worker | 55 | 20 | Seven visits of a run |
| Three lookups of an id | 45 | 20 | The first of them, which finds RocksDB's code cold |
| **In all** | **835** | **about 300** | |

No method of these parts had more than 1% of a lane. What looks costly in such a profile is whoever touches an object first: `ByteString.isEmpty` had 1%, and a stream over twelve intents 0.3%.
So removing a loop mostly moves its time to the next reader.

The *slow purchase* below has 3 to 18 suppliers, up to three lines, quotes of 2 KB, calls over HTTP/1.1 without TLS, and its approval after 35 s. That is enough to be indexed, evicted, loaded and replayed, and keeps a run shorter than 60 s would.
It cost about 7 ms. Of that the collector had 20%, and RocksDB's background work 14%, against 5% each for the standard one.

## Each step

Eight clusters ran side by side on a machine of 32 cores, with three cores each, swapping cores four times a second. The machine's CPUs waited for their host for 38, 33 and 4 s in the standard purchase's three runs, and for 115 s in each of the slow one's two.
Clusters of one build differ by about 1.5% on the standard purchase, and by up to 8% on the slow one.

| The standard purchase | Lanes' CPU, three runs | All CPU | Against |
| --- | --- | --- | --- |
| 1. A call is hashed once, its answer is in no shared map, and a start has two lookups for three | −1.8, −2.6, −1.1% | −1.4, −1.8, +0.8% | d19c74fb |
| 1 and 2. A closed call is encoded once, one map finds a workflow, and stages are counted | −5.9, −4.9, −2.7% | −4.9, −4.2, +0.5% | d19c74fb |
| 1 to 4, with other people's changes of that hour | −4.5, −4.2, −2.5% | −4.9, −3.4, −0.5% | d19c74fb |
| 5. Headers as literals, and ready bodies in a list: the spike | +0.3, −3.3, −3.7% | +2.0, −2.5, −1.6% | 1 to 4 |
| *Lost:* packed appends | +2.8, +1.8, +2.4% | +2.7, +2.1, +2.5% | 1 to 4 |
| *Not shown:* 25 collections made at first use, and no sort of a small object's names | −0.7, −2.2, −1.9% | +0.6, −1.3, −1.1% | 1 to 4 |

| The slow purchase, two clusters in each of two runs | All CPU, ms | Of that the collector | RocksDB | p99, ms |
| --- | --- | --- | --- | --- |
| d19c74fb | 6.95, 6.82, 7.40, 6.88 | 1.3 to 1.6 | 1.0 to 1.4 | 611, 633, 838, 841 |
| Steps 1 and 2 | 7.14, 7.40, 6.93, 7.09 | 1.5 to 1.6 | 1.1 to 1.5 | 779, 694, 913, 925 |
| And 3, packs of answers | 6.46, 6.41, 6.70, 6.64 | 1.6 to 1.8 | 0.7 to 1.0 | 623, 632, 877, 885 |
| And 4, no cache for long waits | 5.68, 5.25, 5.63, 5.69 | 0.7 to 0.9 | 0.7 to 0.9 | 857, 576, 1,057, 827 |

So steps 1 and 2 do nothing for the slow purchase, packs save 8%, and the cache's rule 15%. The clusters were saturated, so those p99s are of queues. Each cluster had a soft heap of 2 GB, and a larger one would make the rule worth less.

## With the approval after a minute

All changes from 804cb734 to 733cfb64, not only those above. Three yardsticks ran at once on the machine of 32 cores, twice, and its CPUs waited for their host for 4.4 and 0.8 s. Calls went over HTTP/2, and every purchase that ended committed.

```sh
./fermata yardstick ../before --warm-up 100 --windows 14 --approval-ms 60000 --suppliers 3-18 --lines 3 --terms-bytes 2048
```

| Pair | All CPU, ms | Of that the lanes | The collector | Purchases a second | Mean wait from approval to ack, s |
| --- | --- | --- | --- | --- | --- |
| 1 | 6.09 → 4.67 | 3.13 → 2.58 | 1.00 → 0.49 | 384 → 476 | 11.1 → 0.24 |
| 2 | 6.97 → 4.34 | 3.45 → 2.53 | 1.63 → 0.50 | 342 → 513 | 0.92 → 0.32 |
| 3 | 5.87 → 4.63 | 2.83 → 2.75 | 1.38 → 0.70 | 419 → 485 | 0.45 → 1.24 |
| 4 | 5.85 → 3.95 | 2.91 → 2.46 | 1.39 → 0.42 | 399 → 530 | 0.35 → 0.95 |
| 5 | 5.65 → 3.94 | 2.91 → 2.48 | 1.44 → 0.46 | 403 → 533 | 0.48 → 0.53 |
| 6 | 5.73 → 4.62 | 2.82 → 2.71 | 1.42 → 0.82 | 426 → 465 | 0.50 → 4.27 |

A purchase takes 19 to 38% less CPU, and about half of that saving is the collector's. The windows of pairs 3 and 6 were very uneven: the command's own figures for them are −21% ±15 and −5% ±22.
The wait for the ack was longer in four pairs, and each build once had a mean of several seconds. Both clusters were saturated, and the loop does not limit the approvals that arrive. We did not find out why those waits arose.

## The decisions

**Answers that have arrived** (`ArrivedAnswers`). A timeout must not fire while the sender holds the answer, so each answer was entered twice in a map that all lanes share.
Now each holder has a linked list of its own, and the rare question indexes it. A counting filter would have been shorter, but its false positives delay timeouts just when a backlog fills it.

**One lookup for an id was not reached.** The command's own lookup of the used ids is gone, since its leader has just made it. Putting a used id under its record's key would save the next, but
that one follows the first at once and costs a quarter of it, 5 µs. Long ids are now kept as hashes, which rules it out anyway.

**A closed call is bytes** (`CallPages.encodeEarly`). A record is written once or twice while its workflow runs, and once at its end, and each write read ten cold objects for each call. The stored bytes are the same but for the order of their fields.
The writes went from 49 to 37 thousandths of a lane, and the early encoding costs 6. We had expected three times that gain. What remains is the open calls, and the builders of the record's head.

**Head and body was not built.** The standard purchase's running record dies in the memtable, while a body under its own key would be flushed and compacted. That is why segments of histories won before.
The encoding that it would spare is now a copy, so it could save only 2.5 KB of diffs.

**Packs** (`AnswerPacks`). An answer over 512 bytes had a key of its own. Below RocksDB's 3 KB for blobs, every compaction copied it, and a load read ten keys. Now the answers that come while other calls are out share a value of about 32 KB.
What a pack holds must depend on the commands alone, so it is closed when no call is being sent. An answer whose workflow is written before that still gets its own key for a moment. Holding it in the page instead would rewrite it up to sixteen times.
Posts that trickle in are not packed, since each would have to rewrite the ones before.

**No cache for long waits** (`IdleRuns`). A run stayed in its worker for 30 s, in vain if its approval came later. Its 50 KB were marked and copied in each young collection, which cost more than the replay that followed anyway.

| Rule | What came of it |
| --- | --- |
| A shorter fixed time | Not built. It makes workflows with long histories replay at each wait of a few seconds |
| Keep each for 2 s, and longer only if its type is woken in time | With packs, −12.7% in one run on a busy machine. The 2 s were needed, since a type's first wait, for quotes, is always short |
| **Decide at once, for each type and each of its first eight waits** | Chosen. It has one list fewer. One run in sixteen is kept regardless, to notice a change |

The threshold of one hit in four was a guess, made before these runs. By them, keeping a run in vain costs about 0.8 ms, and by the profile a load with its replay costs about 0.55 ms. So it could be higher, but a replay is on the way to the ack.

**Headers as literals** (`HeaderBlock`). Netty's encoder looked twelve headers up in its tables, for a saving that only seven short ones could have. Reading stays Netty's, since that is where strangers' bytes arrive. A request is about 70 bytes longer. The spike wrote only a plain POST. The whole version, in one more run of two clusters, saved 3.4% on the lanes and 2.8% in all (±1.0).

## What lost

**One flat record for a step.** [The patch](experiments/data-path/packed-appends.patch) logs new calls as rows that share their terms, and a result as a pointer to the equal put. It takes 2 KB of the 34 between nodes, and nothing that shows off the log's threads.
But packing and unpacking cost the lanes more than that. Rows all the way from `CallBuilder` to `Delivery` would need neither. Their bound is small too: all the places that build, scan, encode and apply intents and facts add up to 3% of a lane,
and the interpreter needs each `Intent` anyway, since checkpoints hold it. Half of that, with the bytes, is about 2% of the CPU, for a rewrite of some 25 classes.

**[Collections at first use](experiments/data-path/lazy-collections.patch).** A waiting purchase has about 650 live objects, of which a third are collections. This removes 25. Its gain is no larger than the difference between equal clusters, and it costs a method for each field.

**Binding an input once.** The door binds it to refuse a bad one, and is on another lane eight times in nine. Handing its objects to the run would also let the first run and a replay differ in their identity. It is 0.7% of a lane.

**Remembering which closures are frozen.** Whether a fork shares or copies an object can be seen with `==`, and depends on a budget of visits. A memory that a checkpoint lacks would change that in a replay.

## What stands in the way

A purchase visits its run seven times and its home five, and each visit finds code and data cold. The interpreter takes 100 to 150 µs alone, and 310 in a node. No object that we could remove was worth more than 1% of the CPU, and the ones that are left are read for a reason.
So a further large gain here needs fewer visits, or fuller batches of each kind of visit. It does not lie in flatter records.

For the slow purchase, what is left is one `send` and one `recv` for each call (6% of a lane), the load and replay (11%), and 21 KB of answers that cross to each follower twice, in the log and in a diff.
