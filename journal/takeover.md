# Taking over a million sleeping workflows

## The problem

A new leader read the agenda of every unfinished workflow in one task, and loaded each one that waited for a tuple. With
200,000 on a shard that took longer than the election timeout, so the next leader began again: commits stopped for 20 to 30 s.

Reading the code showed three more costs of the same kind.

- Each waiting workflow had a request of its own open at the shard that it watched. When *that* shard's leader changed,
  every home sent all of them again at once.
- Each such request was renewed every 20 s: 50,000 requests a second for a million workflows that did nothing.
- A tuple that a million workflows waited to read woke them all in one task, and a million timers that were due together
  were proposed with no regard for the log's backlog.

## Timers

| Option | Verdict |
| --- | --- |
| Read all agendas as before, but in slices | Rejected on paper. A purchase that was running when the leader died would wait behind all the sleepers. |
| **A stored index by due time, of which 2 s are in memory** | Chosen. Active workflows are listed as due at time 0, so they come first. |

The price is one more put and delete for each workflow that is written while it is unfinished. A sleeper now takes no memory
on its leader. The number of running workflows is stored too, since counting them was part of the old scan.

## Waits for tuples

| Option | Verdict |
| --- | --- |
| Subscriptions in the replicated state of the watched shard | Designed, not built. Nothing would be sent again after a failover. But each wait costs four or five more commands; a work queue would fill its own index with tombstones; and leaked subscriptions and restores each need a background scan of their own. |
| The watched shard sends every change of a watched channel name to every home | Rejected on paper: each payment would be sent to 64 homes. |
| **Soft state, sent in batches by a background scan** | Chosen. A home has one stream to each shard that it watches: one batch of changes and one long poll in flight. |

The waits have a stored index of their own, so the scan parses no records. The watched shard keeps a home's old watches while
that home's new leader sends them again, so a failover of the home alone delays no wake.

## Waking before the scan has ended

Commits, answers and timers never waited for that scan. But after a failover of the *watched* shard, a workflow whose tuple arrived was woken only
once the scan had reached it. With a million sleepers that took 12, 26 and 21 s after three kills.

| Option | Verdict |
| --- | --- |
| A faster scan | Rejected on paper. It still grows with the sleepers. |
| An index by channel in the watched shard's replicated state | Rejected for the reasons in the first row above. |
| **An index by channel at the home, used only while a long scan lasts** | Chosen. The home asks each shard which channels have changed, and sends their watches first. |

The shard answers from the recent deltas that it stores anyway, beginning 5 s before its last commit. So a put that was acknowledged just before
the failover is covered too. The index only makes wakes earlier: whatever it misses, the scan still sends. A wait for tuples costs one more put and
delete for each channel. A purchase never waits for tuples, so it pays nothing.

Each wait says in its command whether it is indexed (format 6), so no stored wait had to be converted.

`bench takeover --variant tuples` with a million sleepers, three nodes on seven cores of one virtual machine, one run of the build just before `1e12d688`:
after three kills the last sleeper woke in **0.64, 0.31 and 0.20 s**, and commits paused for 0.45 s at most.

**What still grows with the sleepers.**

- Workflows that wait on the *same* channel and key, for different field values, are found one after another.
- Only the first 64 channels of a wait are indexed, and none of a wait from before format 6.
- The watched shard's leader keeps each watch in memory, up to two million claims. Beyond that, watches are checked every 30 s instead of being kept.

## An attempt that stays open

The same review found that one transaction which waits for a dead shard made healthy shards slower with every commit. A shard
remembers settled attempts as a low-water mark for each home, plus a set of those above it. The open attempt pinned the mark, and
the set was written whole at every save.

Giving attempts a time limit would have cured that case, but not one that waits for a position. Instead a batch of decisions now
also names the ranges between open attempts, as TCP's selective acknowledgements do. In `OpenAttemptTest` the stored record is
as large after 10,000 commits as after 100, apart from the digits of a counter.
