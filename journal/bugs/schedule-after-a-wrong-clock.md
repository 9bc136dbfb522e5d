# A schedule ran a time twice after its clock was set back

## How it showed

The author of the fix of [bug 2](02-started-twice.md) noted it as left over.

The clocks were three minutes ahead, and were corrected. When the times that had run early came again, each committed a second time, since its outcome had been purged.

## Cause

A schedule kept only the latest time that it had handled. It goes back with a clock that is set back by over a minute, or a wrong clock would silence it for years.
Only the outcomes then said which times had run.

## Fix

The schedule's state also keeps the times that it has started or skipped, as spans of its timetables (`HandledTimes`). It passes over a time that one of them has. A new span begins only after a pause, a change or a missed time.
Beyond 32, the two nearest are joined, away from the present. That can cost a time that a clock comes back to, but never runs one twice.

A trigger that is deleted and defined again is a new one, and knows nothing of the old one's times. Times from before format 8 are known by their outcomes alone.

## Test

`StartOnceTest.aTimeThatRanByAWrongClockDoesNotRunAgainWhenItComes`. Without the fix, five times commit twice.

## Cost

Format 8: about 80 bytes in a schedule's state for each span.

## Review

A second reviewer silenced a schedule in two ways. Nine jumps of a clock that was a year ahead made it join the present with that year, since the earliest of eight spans were joined.
And a span held every instant between its ends, so a changed schedule passed over times that the old one never had. Both are fixed, and have tests in `StartOnceTest`.

A third reviewer gave `HandledTimes` 1,500 random histories, in four zones and across changes of daylight saving time. It forgot no time, and with few spans it held none that had not run.
Nine clusters, one for each pair of the rules for overlaps and missed times, had 40 random jumps among changes and pauses. No time ran twice, and each schedule went on afterwards.
