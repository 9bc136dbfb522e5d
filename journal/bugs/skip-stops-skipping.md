# After a delay, `--overlap skip` stopped skipping

## How it showed

A tester of the triggers froze the nodes for 8 s. A schedule whose runs outlast its period then ran every time, back to back and ever later.

## Cause

A time was compared only with the run that was current at its turn. Behind one late time, each was due before that run began, and so waited too.

## Fix

While earlier times wait, those that fall due during the current run are skipped at once, and noted in `HandledTimes`.

## Test

`TriggersTest.aScheduleSkipsAgainAfterItWasHeldUp`, which failed before the fix.

## Cost

It needs format 8.

## Review

A second tester had a time fall between the last look and a run's end, where it joined those that wait. The schedule now also looks at each of its times (`aTimeJustBeforeALateRunEndsIsSkippedToo`).
