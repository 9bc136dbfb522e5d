# 9. A rewind changed the winner of a race

## How it showed

An answer came within milliseconds of a timer. The workflow told a service "approved", and after an unrelated rewind "too late".

## Cause

An answer is shown to the worker ahead of the log, and so overtook an expiry that was in the log already. The worker's order differed from the
call table's, which a rewind after a reload uses. A lost or late wake could do the same.

## Fix

The home puts the answers in the order in which the accepted append lists them as seen.

A race could flip in a second way. A take that had lost would win after a rewind, if its tuple had come meanwhile, since reads went before answers.
`ReadOrder` now notes where a waiting match ended among the answers, and keeps it there.

## Test

`AnswerOrderTest`, and `RewindsTest.aTakeThatLostARaceLosesItAgain`.

## Cost

Format 7: a flag in each append, and a note for each match that waited while an answer came or that was cancelled.
Until that format is on, no answer is shown to a worker ahead of the log, which delays an ack by one replicated write.

## Review

A second reviewer found a flip that the fixes of 24 and 25 had made: a timer that had won started again after a new call, and the call that had lost was sent again and won.
Calls and takes that lost to a timer now wait for its successor (`aTimerThatHasWonWinsAgainThoughItStartsAgain`).
The independent check saw races flip that had run during an upgrade, under the old format. Hence the rule above, which has no test of its own.

## Open

A race whose order the previous version has already stored wrongly can still flip: 18 of 335 in the independent check's upgrade. `KnownRewindBugsTest` shows it, and is expected to fail.
The journal has the true order until the rewind cuts it, so a fix could put the answers in that order first. It has not been tried.

A further review found a flip that is left. If the winner's branch makes a call before its timer, and the rewind changes that call, nothing holds the loser back while the new call is open.
A keyed loser is sent again, and can win. `KnownRewindBugsTest.aWinnerThatMustFirstMakeANewCallWinsAgain` is expected to fail, and no fix was tried.
Two races in a row, a race for each item, and a race against a once call held.
