# 130. Timers, cancellations and limits rested on views that were never true

Fixed.

## How it showed

A tester of the workflows found three cases on real nodes, with no fault.

- A client put a supplier, got the ack, and started a workflow that asks each supplier and waits 3 s. 74 of 200 committed that nobody had answered, and had asked nobody.
- A transaction moved a permit between a workflow's two reads. The workflow saw it nowhere, and cancelled its payment. After the rewind that call was `LOST`.
- A loop between two marks that were read in that way never ended. The workflow was paused as a runaway, and again after each resume.

## Cause

Reads are provisional. They ignore holds, and an ack comes before the settle, so a read can even miss an acknowledged commit. Claims were checked before a call and before an ending of the program's own.
But a rewind does not undo a timer's start or a cancellation either, and the worker's own verdicts were not checked at all.

## Fix

- Unchecked claims are checked before any append that starts or cancels a call or a timer (`Execution.needsCheck`).
- They are checked before `runaway`, `too-costly`, `too-large` and `overflow` (`Run.unlessStale`). A sandbox reports the claims of the execution that it has stopped.
  If it is killed, the first 32 claims as of its last read stand in. Only the first 32 are checked too where all would be too costly.
- A run is rewound at most five times in place of the first three verdicts. On a busy channel every view is soon stale, and a true runaway would never be stopped.

Waiting for holds would not prevent a view that is torn between two reads. A match has since come to wait for some of them, for [bug 109](109-rewound-just-after-an-ack.md).

## What was left

A false view can still lead to one of those three verdicts, if it is the sixth in a row, or if only 32 claims are checked and those are true. Checking all in pieces was not tried,
since it would cost the shards the very time that the limit saves. Nothing is committed in either case.

## Test

`TornViewTest`. All cases but the last failed before the fix. `too-large` and `overflow` have no test of their own. `KnownViewBugsTest` shows what is left.

## Cost

One more check for a workflow that reads and then sleeps, waits with a timeout, or cancels. Its timer starts that much later, and only once the shards that it has read from answer. A rewind that used to come
at the commit may now come earlier, and more than once. No format or protocol changed.

## Two bugs that the fix caused

### A loop was rewound at each timer

A tester who attacked the fix counted a busy channel once, and then read 200 quiet keys with a short sleep after each. That took 20 s and 566 rewinds, where it had taken 2 s and 2.
With 1,000 keys it had not ended after 75 s. Each timer checked all claims, and the count was stale again every time.

A timer needs a view that was true, not one that still is. So after its first rewind a run remembers the position of its last check before a timer, and the claims that were true there (`Run.checkForTimers`).
If only those have turned false, and the newer claims are true both now and at that position, the timer starts. The view was then true as a whole, and the newer claims have missed no ack.
Calls, cancellations and the commit are checked as before. Checking only the newer claims, or giving up the check after some rewinds, would have let a torn view through again.

`TornViewTest.aViewThatWasTrueIsNotRewoundAtEachTimer` failed before. `butItStartsNoTimerOnceItIsTorn` guards the other side.

The cost is a position and up to two checks for each such timer. A position serves for 10 s, since a shard must undo all changes above it. So such a loop is still rewound a few times every 10 s.

### Healthy workflows stalled while a shard was down

The same tester let 81 workflows of 10 MB each reach a sleep after a shard that they had read from had died. 50 new workflows that did not need it had not committed after 25 s. Before, they took a second.
The sleepers used to park. Now they waited for their checks as active runs, a few at a time and for 2 s each, and everybody else queued for room behind them.

A run whose check needs a shard without a leader now gives way at once if others wait for room (`Worker.holdsUpOthersInVain`). Its home wakes it again. Skipping the check would have brought the wrong results back.

`MemoryBudgetTest.thoseWhoseCheckNeedsItGiveWayAtOnce` failed before. The cost: on a node that is short of memory, even a brief election can make such a run wait for its home's reminder, 5 s at first.
A run that waits to read from such a shard still keeps its room for 2 s, as it always did.

## Closed

That remainder was closed by [a retrial at one position](../rewinds.md#verdicts-at-a-limit), which replaced the five rewinds and the 32 claims.
