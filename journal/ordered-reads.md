# Ordered reads

## The problem

A trial read the newest 50 orders of a buyer with 50,000 in 2.6 s, since its client had to read all and sort them. A look-up by a supplier's reference took 1 s at 200,000 orders.
The aim was a page of 50 in under 10 ms at a million orders, from one snapshot, at no cost to channels that nobody reads in order.

## The design

An order is the last condition of a pattern (`Sort`). So reads, finds, claims, watches, counters and cursors carry it without a new request. `Ordering` turns a value into bytes that sort as it does.
A row's place is those bytes, its key and its tuple's name. That place means the same on every shard, so it is the cursor, and a split needs no rule of its own.

`SortedIndex` is a compound index: a hash of the fields that are compared for equality, and then the place. It is built through the log in slices, like [the older indexes](indexes-on-demand.md), for one channel or for all keys of a name.
Without a sort its entries are by key and name, which is the order of a plain read of every key. So a look-up keeps its old cursor, and may change from the scan to the index between two pages.

## The options

Only the chosen ones were built. The others were ruled out on paper, and have no figures.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| The index | A new one, with exact values | `FieldIndex` rounds numbers to doubles, cuts strings at 128 bytes, and breaks ties by age. An age changes when a tuple is taken and put again, so a snapshot's pages would repeat it. |
| Descending | An index of its own, with inverted bytes | A backward scan would serve both directions with one index. But every `Store` would need one, with its overlays and skipped runs of tombstones, and most lists are read one way. |
| Who asks for an index | The first read that has to scan | `indexedBy` in the program: a client could not ask, and every purchase would pay from the deploy on. |
| The scope for one key | That channel | One index for the name, with the key first: one buyer's page would make all orders pay. |
| Until it is built | Scan, and keep the best rows | Waiting: a build takes 9 to 10 s for 300,000 tuples, which is the request's timeout. The scan answers in 4. It is also what serves a read when all places are in use. |
| Times, for clients | A time with an offset compares as its text in UTC, with nine decimals | Plain text puts `12:00:00.5Z` before `12:00:00Z`. Times as a kind of their own would make the bound `"2027-01-01"` match nothing, silently. |
| A workflow's claim | Its tuples, and at most so many up to the last one's place | The whole pattern: each new order would rewind every reader of the oldest. A bound on the value alone: it would have to read all ties, such as every order of one status. |
| An inbox | Read the whole list on the asked node, and keep the best | An index by label value would be paid by every label that any purchase sets. A count needs the whole list anyway. Sorting on each shard would need the split's filter inside the home. |

A workflow's read is journaled as a `readAll` is, with picks and one ceiling. So reviews, dates of replies and malformed tuples needed no new rule. `ReadFirstTest` has a verdict that arrives by an ordered read, and must pause the workflow.

## Figures

[ordered.py](experiments/space/ordered.py), on three nodes with 9 shards on 12 cores of a quiet machine, at a million orders. Three runs, with `vcpu_wait_s` of 0.26, 0.14 and 0.52. The client is Python, on other cores, and its time is included.

| Read | p50, ms | p99, ms | Longest, ms | First, s | Quick after, s |
| --- | --- | --- | --- | --- | --- |
| A buyer of 300,092 | 3.1, 3.6, 3.8 | 9.3, 8.0, 9.3 | 10.6, 12.8, 12.4 | 4.1, 3.7, 3.6 | 10.2, 8.7, 9.2 |
| Its open ones | 3.3, 2.7, 3.2 | 8.0, 5.9, 6.5 | 15.2, 8.4, 8.4 | 1.3, 1.5, 1.5 | 6.0, 6.1, 6.5 |
| A buyer of 1,492 | 3.6, 2.7, 3.3 | 7.5, 6.4, 7.4 | 9.5, 9.2, 9.3 | 0.17, 0.15, 0.19 | 0.8, 0.7, 0.8 |
| All buyers | 4.7, 4.4, 5.2 | 7.8, 6.8, 8.6 | 11.8, 9.3, 13.3 | 8.8, 9.9, 9.5 | 13.2, 14.5, 13.9 |
| By reference | 1.7, 1.6, 1.6 | 3.5, 4.0, 4.7 | 9.1, 6.4, 6.9 | 3.9, 4.1, 4.1 | 4.0, 4.1, 4.1 |

A put in a batch of 2,000 took 46, 38 and 39 µs with no index, 38, 32 and 36 with indexes on other keys, and 39, 34 and 41 with two across keys. So that measure cannot see an index's cost. `OrderedReadsTest` counts the store's work instead.
Pages were not timed beside a load of purchases.

The worst gap was the first read of all buyers, just under the timeout. The merge asked each shard for 16 rows and then for the rest, and each request was a whole scan. A shard that scans now gives a slice of rows, whatever it was asked for.
A time in UTC is now padded, and not parsed. Both changes came after the runs above, and their gain was not timed. So the manual still has the first reads of those runs.

[inbox.py](experiments/space/inbox.py), on one node with three shared cores, one run: a sorted and counted page took 8 ms for an inbox of 100, 23 for 1,000 and 137 for 10,000 (medians; the longest were 27, 39 and 304).

## Wrong guesses

- **The bound of a claim first had the channel's key in it.** A counter's pattern has no channel, so a counter that was built from the index lacked the last row, and had room for one phantom. That takes a claim on more rows than a slice.
  The unit tests passed. The simulation, whose slices are tiny, committed a wrong shortlist in seed 5 of its first run. The bound is now a value and a name.
- **A merge first began again whenever one shard refused it.** With more shards on a lane than its queue holds, the merge's own requests caused that refusal every time, and the read never ended. Plain reads had met the same trap before.
  Two of 150 seeds found it, when all of them were given the load (9100085 and -9100001). Only the refused shard is now asked again.
- **A tie was first broken by writing the parsed tuple again.** That is right only while every stored tuple is written back byte for byte, which nothing checks. The test of a pattern now gets the stored bytes.

## How it is checked

`AuctionLoad` takes part in a quarter of the seeds. Clients and workflows read bids in order while those are put, awarded and expired, half of the time in a namespace. `BidHistory` judges each answer against the change feed at its position.
After a restore, ordered reads are compared with a plain read. The planted bugs `ordered-read-allows-phantoms` and `merge-passes-an-unread-row` were caught by seeds 1 and 3.
By hand, 60,000 orders that 804cb734 had stored were read in all these ways, and again after a split from 4 to 7 shards.

## Across keys, in a workflow

At first only clients could search all keys. Only the chosen design was built, so the others have no figures.

| Design | Verdict |
| --- | --- |
| A claim on the name, held in every shard | Not built. It is the only design in which an empty result binds a commit. But claims are by channel in some 45 classes: escrow, turns, watches, combined holds, chains, splits and reviews. Each prepare would have to look for a hold on its channels' names, and each such commit would need every shard. |
| The home repeats the read at the commit's position | Not built. A read waits for the holds that overlap it. Two workflows that each check a value and then put it would wait for each other, and that is the very use. |
| A read-only call to the shards, as for a ticket | Not built. Its answer would count as a call's, and so miss the rules on replies and malformed tuples. |
| **A match at a snapshot** | Built. `readFirst` uses a read-only workflow's own, so that stays serializable. `peekFirst` takes a new one, and is recorded as a peek. A workflow binds what it has found by a read or a take at that key. |

Both are one verb of the matcher (`EveryKeyPages`), and the worker serves them with the clients' `MergedPage`. That now also merges rows without an order, so a workflow's lookup shares a client's index.
Two names say which one binds. One name with a meaning for each kind of workflow would have hidden that.

A snapshot's rows had no dates, so each tuple that a peek found after a mail would have counted as a reply, and have paused the workflow at its next rewind. A peek now asks for them. A tuple that was put again since the snapshot gets the snapshot's position as its bound.

`EveryKeyTest` has the rules. In the simulation, `rankAll` must be right at its position, and `glance` at some position before its commit.
Its first name, `survey`, was that of another load's workflow, and took that type over in 3 of 200 seeds.

## An inbox whose page costs what it holds

The first design read the whole list for each page. A home's leader now keeps each sorted or counted list in memory while somebody uses it (`SortedLists`). It gathers the list 250 workflows for each request, and then follows the writes to `StartIndex`.

| Design | Verdict |
| --- | --- |
| A stored index for each pair of a workflow's labels | Not built. Every labelled workflow would pay, for each direction, and a count would still scan. |
| A stored index that is built on demand | Not built. It would outlast a failover, but needs a command, a sliced build, stored counts and a rule for dropping it. |
| **A list in the leader's memory** | Built. It changes nothing that is stored, and a split or a restore needs no rule, since each begins a new term. |

The heap's ledger had no percent left. So the lists are charged to the share of watches, and give way once half of that is spent.

[inbox.py](experiments/space/inbox.py), with one node of 8 shards and the client on two cores of a busy shared machine. The builds ran alternately, three times each. The times are in ms, over 40 pages after the first.

| Inbox | Before, median | After, median | Before, longest | After, longest |
| --- | --- | --- | --- | --- |
| 100 | 7, 8, 7 | 12, 17, 11 | 25, 33, 34 | 32, 33, 35 |
| 1,000 | 19, 25, 24 | 10, 9, 8 | 91, 85, 44 | 26, 25, 32 |
| 10,000 | 168, 182, 188 | 9, 10, 17 | 624, 714, 653 | 13, 41, 33 |

The smallest inbox became slower. It is measured first, so the new code may not have been compiled yet, but that was not shown. `SortedInboxTest` counts the work: a page of 10 from 1,201 reads fewer than 100 keys.

## Still open

- No commit can depend on the absence of a tuple across keys.
- An index that nobody uses stays until its place is wanted, and one across keys costs each put a write until then.
- An order has one field. A range on another field is only a filter.
- An inbox's first page still reads the whole list, and so does the first after a failover or ten idle minutes.

## Each indexed page against a scan

A range and an equality are each stated twice: as a test in `Patterns`, and as a run of entries in `SortedIndex`. An index that skips a row only makes a page short, and only one load of the simulation compared pages with a history.
So with `Budgets.checksIndexes`, `IndexCheck` compares all that the index lists from a page's first row on with a scan that uses no index, for reads and for finds.

The simulation turns it on where the budgets are tiny and tasks take no time, which is about four runs in nine. Elsewhere its scans would be charged as the node's work.
Its reads go through `Store.audit`, so they do not count against the bound on a task's reads, while the page's own do. At first they did count. Forty seeds passed, and the full run then failed that bound in ten.
The planted bug `index-skips-its-bound` is such a skipped row.
