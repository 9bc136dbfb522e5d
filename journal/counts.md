# A count claims its tuples by a hash

## The problem

Only a program's record can tell whether a tuple is malformed, since its constructor may refuse anything. A shard can only count. That gave two known issues.

- [164](bugs/164-count-misses-a-swap.md): a count claimed the total, and the malformed tuples that it had seen. A good tuple could leave and a new malformed one arrive, and the count stood, one too high.
- [210](bugs/count-of-a-busy-channel.md): every count opened every tuple. That took 0.55 s for 100,000, where the release before took 0.01 s.

## The rule

**A count stands only for tuples that its code has opened, and that code opens a tuple once.**

- The count claims the `MultisetHash` of the committed tuples that match. It is a pattern whose count is 0 while the hash is the same, so holds, checks, reservations and rewinds treat it as any other claim.
  A channel's counters keep the hash beside the number, and a large channel has one for all its tuples from the start.
- A shard's leader remembers the ranges of ages that a program's record has found to fit (`FittingTuples`), and leaves them out of later pages. A new tuple is always younger, so no range goes out of date.
  A new leader, a split and a restore all begin with none.
- A read-only workflow uses the same pages, and corrects them by the tuples that have changed since its snapshot.

## Options

| Option | Why not |
| --- | --- |
| Define `count` to include malformed tuples | It would differ from the size of `readAll`. That renames the bug. |
| The shard checks the record's shape | It cannot run a constructor, and the decoder would be written twice. |
| Claim each tuple | It limits a count to 100,000 tuples, and puts them all into the journal. |
| Claim that no matching tuple is younger than the count | A delta has no age, so a check at a position cannot undo later commits. A restore also gives the last tuples other ages. |
| The worker remembers what it has opened | Each lane and sandbox would open everything again, and must be told of restores. |

## What it gains and costs

One real node on three cores, with 100,000 tuples, in one run:

| | Before ([210](bugs/count-of-a-busy-channel.md)) | Now |
| --- | --- | --- |
| The first count | | 0.71 s |
| A later one, while a client rewrites tuples; also a read-only one | 0.55 s | 0.01 to 0.02 s |
| Ten at once | 5.6 s | 0.07 s |
| The longest write meanwhile | 2.0 s | 0.05 s |

Ten *first* counts at once were not timed. They share little of their work.

In `CensusTest` the second count of 20,000 tuples opens under 1,000, where it opened all. The first count after a deploy or an election still opens all: somebody has to run the constructor.
A page with a malformed tuple is opened every time, which keeps the alert alive.

A count is now rewound when a tuple is rewritten, though the number stays. That cannot be avoided without running the program's code at the commit. The rewind gives the branch the same number, and so the same past, calls and timers.

Each change of a large channel costs one more SHA-256. Counters of earlier releases have no hash, and are built again when they are next needed.
