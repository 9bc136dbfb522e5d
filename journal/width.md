# Each interface, on small and large inputs

Only the usual purchase had been tuned. We timed everything else first, and then took the worst gap.

## The table

[`experiments/width/run`](experiments/width/run) starts one node with 12 shards. One client repeats a case for 3 s, and then takes its median over 2 s. It checks each outcome, and the number of rows.
Node, client and stubs shared three cores of a crowded machine, and the JIT was still at work, so **a difference under a half shows nothing**. There is no network between nodes here, which flatters whatever needs many round trips.
The order was c80dc072, this build, c80dc072. The middle column ran before them, with a profiler on.

| ms | c80dc072, two runs | Before this work | Now, one run |
| --- | --- | --- | --- |
| Read one key | 0.11, 0.35 | 0.28 | 0.19 |
| The same, 16 at once | 0.50, 0.68 | 0.77 | 0.72 |
| Read 100 keys | 0.61, 0.78 | 0.83 | 0.65 |
| Read 5,000 rows | 6.5, 8.9 | 7.4 | 7.2 |
| Transaction of one put | 1.5, 2.2 | 2.0 | 2.1 |
| 100 puts | 2.9, 4.3 | 4.6 | 3.5 |
| 2,000 puts | 28, 26 | 31 | 20 |
| One take | 1.9, 2.2 | 2.3 | 1.7 |
| 100 takes | 13, 17 | 21 | **7.7** |
| 1,000 takes | 571, 631 | 1,115 | **21** |
| 100 jobs put, then taken by a field | 18, 19 | 23 | **12** |
| Purchase of one line, start to ack, calls over HTTP/1.1 | 3.8, 4.1 | 4.9 | 5.6 |
| 8 lines | 4.2, 4.5 | 4.3 | 3.5 |
| 200 lines | 23, 32 | 24 | **8.7** |
| Ten quotes of 4 KB | 4.5, 5.6 | 4.8 | 2.7 |
| Ten quotes of 100 KB | 23, 26 | 19 | 16 |
| Java client: read one row | 0.80, 1.16 | 0.56 | 0.49 |
| 5,000 rows | 66, 53 | 21 | 19 |
| One put | 1.6, 2.5 | 1.5 | 1.8 |
| 2,000 puts | 26, 26 | 28 | 24 |

The purchase of one line is the first to run a program, so it also pays for compiling the interpreter.

| A million orders, seconds, over all passes | c80dc072 | Before | Now |
| --- | --- | --- | --- |
| Put, a thousand at a time | 21, 21 | 25 | 18 |
| Report on a month | 8.7 to 10.8 | 2.1 to 2.3 | 1.5 to 1.8 |
| Read all | 7.9 to 10.1 | 4.1 to 4.3 | 3.7 to 3.8 |
| Feed, pages of 10,000 | 3.1 to 5.0 | 4.9 to 5.7 | 3.8 to 3.9 |
| Feed, pages of 1,000 | 4.6 to 5.9 | | 4.4 to 4.7 |

A call costs its lane 3 to 4.7 µs over `h2c`, 5.8 over `h2`, 12.6 over `http` and 15.8 over `https` ([call-cost](experiments/http/call-cost)). HTTP/1.1 pays two system calls for each.

Three nodes were timed once each, on a quiet machine: `bench --rate 1000`, but with only 6 cores for the nodes and 25 s of warm-up, so near their limit. The newer build, `3a5743ed`, has none of the changes below.

| Answer-to-ack p50 / p99, ms | c80dc072 | 3a5743ed |
| --- | --- | --- |
| `--calls http` | 55 / 215 | 46 / 160 |
| `--tls` | 114 / 3,723 | 60 / 376, and 385 refused |
| `--terms-bytes 4096` | 159 / 2,738 | 141 / 318, and 915 refused |
| `--reads 10` | Never ended | Collapsed |

We repeated the last with one node at 400 a second, and it never ended either. The driver's one core was full of its own retries, and the node, which had refused many reads, had used a third of a core on average. So many reads beside purchases are not measured.

Three more runs, with one cold node on one core at 600 a second and two cores for the driver, show two phases. First the node is really overloaded, and spends its core on refusals:
in one run it served 2,064 reads, and refused 366,000 tries. Then it falls to a tenth of a core, and answers another client's reads in 2 to 30 ms, while the driver stays busy until it is killed.
The driver's stacks show connections that close with many unsent bodies, and their requests being sent again. In that run the node counted no request or connection that it had ended, and in another 54.
So the lasting collapse is the driver's, probably since nothing bounds the requests that it writes ahead of its ping. We first guessed that a periodic timer made up for pauses with a burst of ticks, but a timer that cannot changed nothing.
The Java client got all of 80,000 reads, begun at once, from such a node in 13 s.

**That guess was wrong, or not the root.** The driver repeated each refused read every second, for ever, so a load that was too high kept rising. Half of its CPU went into collecting that backlog.
`fermata bench` now counts a refused read, as it does a refused purchase. The scenarios and fault tests keep their repeats. With one cold node on one core, `--rate 900 --reads 10`, one run each:

| | Commits a second | Answer-to-ack p99 | The driver's cores, of 2 | |
| --- | --- | --- | --- | --- |
| Repeating | 12.5 | 18 s | 1.9 | Cut off after 62 s, before its check had ended |
| Counting | 179 | 0.5 s | 1.0 | Ended, and every promise held |

The reads that this node did accept waited 4.4 s at the median.

## Quotes of 4 KB, again

A purchase with 41 KB of quotes allocates 1,005 KB, where a plain one takes 419. In a profile of three nodes:

| Copy | KB | |
| --- | --- | --- |
| Frames that followers read: the log and the diff, twice each | 170 | |
| An append for each follower | 89 | A rope of the commands would save these. For small commands we reckoned it no better than the copy. Not built |
| The entry; the one parse; the HTTP client | 54; 54; 36 | |
| The sealed diff; the link's buffer for it | 43; 45 | |
| The diff again, in its envelope | 42 | **Removed** |

**Wrong guess: that copies are the cost.** Their rows have about 3% of the CPU. The log's writes and syncs have 12%, and RocksDB's flushes and compactions 6%.

The second guess was G1, which nodes of two cores get, and which paused for 8 to 57 ms about once a second on crowded cores. [small-nodes](experiments/jvm/small-nodes) ran 1,000 a second on 6 quiet cores, once each, before that copy was removed:

| | p50 / p99 ms | CPU ms |
| --- | --- | --- |
| **G1 and one lane, the default** | 10 / 42 | 4.13 |
| ZGC | 11 / 45 | 4.23 |
| G1 and two lanes | 7 / 30 | 4.63 |
| ZGC and two lanes | 25 / 129 | 5.52 |

So the 318 ms did not come back, and we cannot say which change since then, or which difference between hosts, is the cause. One node alone on two crowded cores had a p99 of 72 ms with G1, and 35 and 37 with ZGC.
These runs disagree and are few, so the defaults stay.

## What each change gains

| Change | Gain by itself |
| --- | --- |
| **A join fetches its pages together.** It asked for one, and then began again: n round trips and n² steps, which sent a large one into a sandbox. Now as many parts ask as have already held, so one that fails early reads at most twice what it needed. | 1,000 takes: 1,115 to 18 ms |
| **A run may guess 256 reads**, where it might 8. Each further line had cost a round trip. | 200 lines: 24 to 13 ms |
| **Transactions are read from tokens**, and not from three trees. | 2,000 puts: 31 to 23 ms. In loading a million, the thread that parses took 8.1 s for 10.9. |
| **A scan stops at the last field that it tests.** | A month: 2.1 to 1.6 s. Nothing if that field sorts last. |
| **Strings are examined in a `char[]`** (`CharWindow`). | 3.4 to 1.0 ms for each MB, in profiles of a node: about 100 µs for ten quotes of 4 KB |
| **The feed offers the commits in memory last.** A reader that was behind filtered and dropped them for each page. | At most the 18% that they had of its CPU. Not timed alone. |

## Late readers

A node sent every response, and then closed those clients that held most. Now it asks first. While large unread responses fill three quarters of their room, a read or a page of the feed is read again at 16 KiB, and a large status gets 429.
Only a client that has left a response unread for 20 s is then closed. `LateReadersIT` has ten readers of 6 MB each, with room for 16.

A 429 for all was simpler, but clients that never read would have kept out every report. They can still do that to a single row, commit or status of over 16 KiB, by taking turns.
The answer to a start or a cancel cannot be refused, and so [becomes a 503](bugs/1491-large-answers-cut-off-late-readers.md).

## What failed

- **Segments of changes of 128 KiB**, in place of 1 MiB. A page of the feed reads a whole segment of each shard, and we reckoned that pages of 1,000 read forty times what they need.
  But c80dc072 was as fast, since segments are also cut every 125 ms. The column "Now" still had them. They were taken out again.
- **Other loops over a string.** Alone, the old loop took 0.6 ns a character, and no whole variant was much faster, so we gave up. Only a node's profile showed 3.4.

## What is left

- **Quotes of 4 KB have little margin to a p99 of 50 ms.** With 82 KB of quotes, three nodes sent 363 KB and wrote 587 for a purchase. An answer goes to each follower twice and to each disk twice: in the log, and in the state.
  Half of that is the floor, and needs histories that point into the log.
- The feed reads each change about twice, since each shard is asked for twice its share.
- A put costs 18 µs of CPU, mostly in the store.
- A join in a sandbox, or in a retrial at one position, still fetches a page at a time.

## Against 804cb734

**The demand that none is slower is not met, or not shown.** [Three runs each](idle-nodes.md#against-the-last-release), in turns, of one node on four cores. A case had 3 s of warm-up and 2 s of measuring, so the JIT was still at work.
Both builds ran the old release's programs. The Python and TypeScript clients were not timed.

| ms | `804cb734` | `2dac9c4bf` |
| --- | --- | --- |
| Read one key | 0.34, 0.30, 0.43 | 0.30, 0.28, 0.29 |
| Read 100 keys | 4.4, 0.87, 1.4 | 4.1, 1.5, 1.8 |
| **Read 5,000 rows** | 71, 14, 14 | 50, 28, 22 |
| One put | 4.2, 3.7, 3.3 | 3.2, 2.8, 3.1 |
| 2,000 puts | 26, 28, 23 | 27, 26, 24 |
| One take | 4.0, 3.1, 3.0 | 3.9, 4.0, 3.9 |
| 1,000 takes | 32, 36, 34 | 75, 34, 33 |
| List 10 workflows by a label | 0.9, 1.0, 0.9 | 1.4, 1.2, 1.1 |
| **List 1,000 by a prefix** | 114, 23, 25 | 40, 55, 50 |
| **List 1,000 by their state** | 27, 29, 28 | 126, 43, 35 |
| A start and one message | 7.9, 6.6, 6.6 | 8.3, 6.5, 7.3 |
| A start and 50 messages | 79, 79, 77 | 91, 74, 88 |
| Purchase of one line | 6.8, 6.4, 6.1 | 8.3, 6.8, 8.1 |
| Purchase of 200 lines | 16, 17, 14 | 25, 18, 18 |
| Java client: read one row | 0.82, 0.74, 0.73 | 0.74, 0.77, 0.79 |
| 5,000 rows | 32, 26, 23 | 29, 31, 34 |
| 2,000 puts | 32, 29, 29 | 27, 29, 27 |

| A million orders, seconds | `804cb734` | `2dac9c4bf` |
| --- | --- | --- |
| Put | 25, 20, 20 | 28, 23, 24 |
| **Report on a month, the first time** | 2.1, 2.3, 2.2 | 3.4, 3.8, 5.4 |
| The second time | 1.8, 1.3, 1.3 | 1.3, 1.3, 1.0 |
| Read all, the second time | 4.4, 4.1, 3.5 | 3.9, 4.3, 4.2 |
| Feed, pages of 10,000, the second time | 4.1, 4.1, 3.7 | 3.7, 3.9, 3.3 |

The bold rows are 1.3 to 2.4 times as slow in most runs. **Nothing was fixed, and the cause is not known.** It may be a slower warm-up of the JIT, and not slower code. With 8 s of warm-up, and both builds at once on two cores,
5,000 rows took 7.9 ms for the old 9.7, and the list by a prefix 55 ms of CPU for 72, in one run each. In a profile of that list, 30% is the lookup of each row's entry in the index, only to learn its program.

**Wrong guess: that messages had become four times as slow.** The first comparison gave each build its own requisition, and the new one resizes a reservation for each message.
