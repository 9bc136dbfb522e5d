# 9. A rewind changed the winner of a race

**Closed by [the rule of rewinds](../rewinds.md),** which replaced every fix below.

## How it showed

The outside review found it.

An answer came within milliseconds of a timer. The workflow told a service "approved", and after an unrelated rewind "too late".

## Cause

An answer is shown to the worker ahead of the log, and so overtook an expiry that was in the log already. The worker's order differed from the
call table's, which a rewind after a reload uses. A lost or late wake could do the same.

## Fix

The home puts the answers in the order in which the accepted append lists them as seen.

A race could flip in a second way. A take that had lost would win after a rewind, if its tuple had come meanwhile, since reads went before answers.
`ReadOrder` now notes where a waiting match ended among the answers, and keeps it there.

A third way: the winner's branch first had to make a call that the rewind had changed, and the loser was sent again meanwhile. `Winners` now notes which branches won and lost,
and a cancelled call or match waits while a winner, or the parent that cancelled it, is held up by a call or by a timer that starts again.

A fourth: the previous version had already stored the wrong order. A replay now takes the order from the journal, before a rewind cuts that, and notes where it differs from the table's.

A fifth: after 64 reads in a row, a loser got its turn though the winner was still reading its way to its call. While calls are cut off, a run may now read 20,000 times more before that.

A tester of the workflows found that the third fix went too far. A watcher that its parent had cancelled ignored a withdrawal that came during the parent's new call, and the order was shipped.
Such a match now looks once. If it finds nothing, it is an ordinary wait again, and gets a tuple that comes later (`ChangedOrdersTest`). One that had lost to a sibling or to a timer still waits for its winner. This reopens one race, which is [bug 107](107-cancelled-watcher-wins.md).

## Test

`AnswerOrderTest`, also under format 6, `OldAnswerOrderTest`, and in `RewindsTest` `aTakeThatLostARaceLosesItAgain`, `aWinnerThatReadsALotWinsAgain` and `aWinnerThatMustFirstMakeANewCallWinsAgain`.

## Cost

Format 7: a flag in each append, and a note for each match that waited while an answer came or that was cancelled.
Until that format is on, no answer is shown to a worker ahead of the log, which delays an ack by one replicated write.
Format 8: a note for each winner and loser, and for each answer that was stored out of order. A loser waits for as long as its winner's new call is unanswered, even if that is for ever. So does a watcher that its parent had cancelled, if its tuple was there at the rewind.

## Review

A second reviewer found a flip that the fixes of 24 and 25 had made: a timer that had won started again after a new call, and the call that had lost was sent again and won.
Calls and takes that lost to a timer now wait for its successor (`aTimerThatHasWonWinsAgainThoughItStartsAgain`).
The independent check saw races flip that had run during an upgrade, under the old format. Hence the rule above.

A further review found the flip behind a new call, and the independent check that of the old order (18 of 335 races in its upgrade). Two races in a row, a race for each item, and a race against a once call held.

A second reviewer flipped a race whose winner waited on a private channel for a helper's new call. A winner that waits for a match now counts as held up while any call is open
that began after the race and belongs to no loser. Nested races and a loser whose call is in its own fork held. The audit's parts `parked` and `old-backup` pass.

## What no fix can cover

A race is rightly open again where its outcome depends on the match that turned false. If the call that won has changed, its new answer may never come, and the loser is the only way on.
If the winner's new call takes longer than a timer that it races, that timer must end the wait, or no deadline would hold after a rewind.
Branches that cancel nobody, and only meet on a private channel, are not held back for each other's new calls. Their order of arrival then depends on that call.
