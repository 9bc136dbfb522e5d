# 441. A count that an earlier release made could still include malformed tuples

## How it showed

A tester parked workflows on c80dc072 after a `count`, on three real nodes, and upgraded. A good tuple was then swapped for a malformed one, and a workflow committed with 5 where 4 was right.
Another had counted 3,000 good tuples and a malformed one as 3,001, and committed that. Counts were rewound, and a committed one was right, where the total had changed.
Of 3,399 counts that were made after the upgrade, during such swaps, splits and pauses, none was wrong.

## Cause

The old journal has no [hash](../counts.md), so the count claimed what it did then. This was what was left of [164](164-count-misses-a-swap.md).

## Fix

A replay gives a count of committed tuples that has no hash the hash of no tuples. That claim is false, so the next check rewinds the workflow, as any other false claim does.
A worker skips an old checkpoint whose claims may be a count's, and replays in its place. New checkpoints with such claims carry a mark.

| Other options | Why they lost |
| --- | --- |
| The conversion rewinds to the first count | We had assumed that all old workflows are converted. Those of c80dc072 have today's `Encoder.VERSION`, and are not. |
| Add the false claim when an old checkpoint is restored | Built first. A timer that had fired was restarted though the count was the same, since only a replay learns an old timer's past. |

## Test

`OldCountsTest`. Once, c80dc072's own interpreter also parked a workflow after a count, a deed and the start of a sleep. Today's refused its checkpoint, replayed it and rewound it once.
With the same tuples it sent nothing, whether the timer was open or had fired. After a swap it gave 4 for 5, and sent only a new timer. It has not been run on real nodes.

## Cost

One rewind for each such workflow, and a replay if it has a checkpoint. If the number differs, a deed that depended on it ends in a conflict.

A commit that was under way at the stop ends as its own release would have ended it.

## Read-only workflows

The first fix missed them, since they make no claims. `OldCounts` now makes each old count again at its snapshot, after the replay. Until all have come out the same, the workflow has a claim that cannot be true.
So a number that differs, or a snapshot that is gone, rewinds it to its first read.

| Other options | Why they lost |
| --- | --- |
| Always rewind to the first read | A new snapshot changes the figures of every report on a busy channel, and so puts those that have sent them into a conflict. Nearly all were right. |
| Rewind to the count | A report that has waited for longer than the change retention would abort. |
