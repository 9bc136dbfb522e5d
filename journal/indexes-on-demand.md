# Where tuples are kept, and indexes on demand

## The problem

One channel is a balance that changes thousands of times a second, another is a list of orders that only
grows, and a third is a queue of 100,000 jobs. Programs declare none of this, and may match on any field.
The data may outgrow memory, and everything runs on a loop that must also send heartbeats.

## The layout

A channel of up to 8 tuples and 1 KiB is one record, cached and written once for each save. A larger one
has two records for each tuple: one under its *name* (its SHA-256), for exact matches and paging, and one
under its *age*, for taking the oldest. Pages go by name because a tuple that is taken and put again gets a
new age, and would appear twice in one snapshot.

`StoreWorkTest` counts what a purchase costs: 2 reads and 4 writes, all for the new reservation and order.
Stock, escrow, holds and the deltas for snapshots add a handful of writes for each save, however many
purchases there were.

## Figures

From `experiments/space/Indexes.java`, straight on RocksDB, with tuples of 100 bytes. The machine was
heavily shared (a load of 50 to 70 on 32 cores), and runs differed by up to a factor of two or three. Where there
were two, both are given. Trust the orders of magnitude only.

| | 1,000 tuples | 100,000 tuples |
| --- | --- | --- |
| Count by one field, scanning | 2.9, 3.7 ms | 0.9, 2.1 s |
| The same with an index | 8, 11 µs | 21, 27 µs |
| Put | 5, 5 µs | 8, 9 µs |
| Put with one index | 8, 11 µs | 11, 18 µs |
| Take the oldest after half have gone, seeking from the start | 87 µs | 11,264 µs |
| The same, seeking from a remembered head | 15 µs | 83 µs |

A purchase's prepare and settle, with all four deltas and the store's work, took 32 to 60 µs on one replica.

Without the head, each take steps over the tombstones of all the jobs before it. Each value of an index
remembers a head of its own, since `kind = "print"` is a queue too.

## Who builds an index, and when

1. **Never; scan.** A second for each match, and again on each replica for each claim.
2. **Every field, always.** Not built: each index is one more write for each tuple, and Tidewell's orders have
   eight fields that nobody matches on.
3. **Each replica on its own, at first use.** This was the first version, and the wrong guess: local indexes
   need no agreement, so they looked simplest. But the first look-up in 100,000 tuples took **1.7 and 3.1 s**
   in one piece, longer than an election's timeout. Slicing it on the leader would not have helped the followers,
   who meet the pattern for the first time while applying a prepare, where they cannot pause, and both at once.
4. **Through the log, in steps (chosen).** The leader holds the request back and logs `ExtendIndex` commands, each
   of 256 tuples, until the index is complete. 100,000 tuples take 391 steps with a median of 4.1 and 4.6 ms (longest 6
   and 26 ms). Followers have the index before the claim arrives, and a new leader goes on where the last stopped.

The price is that the first read by a new field writes to the log, and that all replicas keep an index that only a
reader wanted. No answer depends on an index: it lists candidates, and the pattern decides.

## Still open

- Indexes are dropped only when their channel becomes empty. A channel has 16 at most, and a match on a
  17th field scans in one piece.
- A count with conditions costs a read for each tuple that matches, in one piece, and a range is sorted by age
  unless one of the 32 oldest tuples will do.
- A job that is never taken pins the head, and takers step over the tombstones behind it until RocksDB compacts them.
