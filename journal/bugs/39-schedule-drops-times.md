# Changing a schedule dropped the times that it owed

## How it showed

The outside review found it.

With `--overlap wait` and `--missed all`, a change of the input dropped ten waiting times.

## Cause

Every new revision moved the schedule on to the moment of the change.

## Fix

A change or a pause keeps the old timetable in the definition, as an `Era`, if it still owes times. Those are started first, by the current rules and with the current input.
A new cron expression counts only from the change, and the times during a pause still never run.

## Test

`TriggersTest.aScheduleThatIsChangedStillStartsTheTimesThatItOwed`, for a new input, a new cron expression and a pause.

## Cost

Format 7. A change reads the state too. A schedule that owes times from before 100 changes refuses a further one until it has caught up.

## Review

A second reviewer made random changes, pauses and failovers, against a model of the owed times. It held.
