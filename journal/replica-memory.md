# A bound is for the node, and not for each shard

Many bounds were for each replica, and 64 shards multiplied them past the heap ([3150](bugs/3150-paused-follower-runs-out-of-memory.md), [3151](bugs/3151-replay-never-fits.md)).

## What was bounded only for each replica, or not at all

The list is from a search of the constants and maps in the code, and not from a heap dump.

| What | Its bound was | Now |
| --- | --- | --- |
| Unapplied entries | 32 MiB | `log_backlog` |
| Diffs that wait, or are being unpacked | 6 and 6, of 8 MiB | `log_backlog` |
| Unsynced log | 32 MiB | `log_backlog` |
| Unsaved writes, and the save under way | 32 MiB, and none while a backlog was applied | `log_backlog` |
| Proposals | 4 MiB of starts, 32 MiB of answers | `log_backlog`, and refused at its ceiling |
| Cached channels | 8 MiB | `cached_tuples` |
| Segments of changes that were read back | 8 MiB | `cached_tuples` |
| Descriptions of indexes across keys | None | `cached_tuples` |
| Small calls in flight | 10,000 for each service | `requests_in_flight` |
| Calls that were given up | None | [Taken back](given-up-calls.md) |
| Teams, ways and gates of namespaces | None | Dropped when idle |
| The cached end of the log | 1 MiB | Unchanged |
| The two newest segments of changes | 2 MiB | Unchanged |
| Small cached workflows | 5,000 | Unchanged. A command may hold some, so a smaller number needs care. |
| Uncommitted entries at a follower | 32 appends | Unchanged. Refusing on their account could refuse the entry that commits them. |
| Diffs kept for a repair | 8 MiB, while one is asked for | Unchanged |
| Contenders in `ConflictQueue` | 100,000 | Unchanged. The workers' shares bound them, but on many nodes together. |
| An archive's span and pieces | 4 MiB | Unchanged |
| Times of use of sorted indexes | 8,192 digests | Unchanged |

The ceilings now add up to 96% of the heap and not 84%, since these bytes were in the rest before.

## The log's backlog

Each lane has an equal part of the share, so no counter is shared between threads. There are three rules, and none applies to a replica that holds at most a batch of 512 KiB. So every replica can go on by its own disk alone.

1. Above the share, a replica stops waiting for diffs, and saves early.
2. Above twice the share, it takes no more entries.
3. While the unsaved writes alone exceed the share, it saves before it applies more of a backlog.

So for a moment the lane can hold three shares, and a batch for each replica. A replica whose state is damaged is counted, but is exempt from the first two rules, since it may be unable to apply anything.

| Option | Why not |
| --- | --- |
| Divide the 32 MiB by the number of replicas | One busy shard among 64 would be throttled with the node's memory free. Not built. |
| Only skip the wait for diffs after a pause | It cures one way to fill the queues, and not a slow disk or a long log. Not built. |
| Keep the queue on disk, and never refuse | A follower's state could then fall behind without end, and a failover would wait for it. Not built. |

## Wrong guesses

- **Saving at the next tick is soon enough.** A dropped append costs its leader a timeout. With a share of 8 KiB, the follower of `LargeCopyTest` was refused so often that it never caught up. It now saves as soon as it must.
- **One total will do.** At first rule 3 went by the total. A long queue then kept each save at one batch. In seed 79, with a share of 8 KiB and batches of 256 bytes, two followers were still 2,000 entries behind after three minutes. I took those small saves for the cause, and gave the writes their own count.
  The seed passed afterwards, but other changes had altered its history by then, so that proves little. The simulation's share is now 64 KiB, since one of its entries writes several batches, which a real one seldom does.
