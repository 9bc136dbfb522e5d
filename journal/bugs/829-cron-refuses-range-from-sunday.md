# 829. `30 8 * * SUN-THU` is refused

## Who found it

A model that wrote none of the code, on real nodes.

## How it showed

The error was "Invalid range! [7,4]".

## Cause

The library reads `SUN` as 7 in crontab's dialect, whose ranges do not go round.

## Fix

`SUN` is read as 0, unless it ends a range.

## Test

Three rows of `TimetableTest`.

## Why the simulation missed it

It uses no weekdays.

## Cost

None.
