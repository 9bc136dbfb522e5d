# A schedule ended every node, and others left out days

## How it showed

A tester of the triggers found both on real nodes.

- `0 0 9 30W * *` was accepted. When its next time was sought in February, the node that drives the triggers exited. So did the next one, and again after each restart.
- `0 0 9 15,L * *` never ran on the last day of a month.

## Cause

The search of cron-utils throws for a `W` in a month that lacks the day, and ignores `L` and `LW` in a list. A comparison with Spring's own evaluator then showed more:
ranges that go round lost their second half, `*/2` in Spring's weekdays began on the wrong day, and `5-L` and `SUN-SAT/2` threw.

## Fix

The library still parses, so every stored expression is read as before. `Cron` decides which days and times it names, with one test for each day.
A `W` names no day in a month that lacks its number. With five fields, a day field that begins with `*` is not "named", as in crontab: `0 9 */2 * 1` is a Monday on an odd day.

## Test

`TimetableTest.theFirstDaysOf2027AreThoseThatTheExpressionNames`: 13 of its 19 cases failed before the fix.

## Cost

A stored schedule of those forms changes its days with the upgrade. A day that was left out since its last run counts as missed, so `--missed` may start it late.

## Review

A second tester stored `0 9 31 4,6 */2` with the old release. It has no date now, and the list of all triggers answered 503. Only a new definition is refused for that; a stored one has no `next`
(`aStoredScheduleThatHasNoDateCanStillBeRead`).
