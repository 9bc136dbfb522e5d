# 452. A crowd of timers is read into memory at once

## How it showed

By reading, and then in virtual time. After one slow read of the index of due times, a leader read all of 19,700 timers that were due together. It should stop at about 4,096. No timer was lost or late.

## Cause

[Timers are now ordered only shortly before they are due](../running-workflow.md), and only an ordered one stops the reading. A slow read put the two horizons out of step, so that the index was read beyond the ordered time.

## Fix

Whenever the index's horizon advances, the ordered time advances with it.

## Test

`SleepersTest.aCrowdOfTimersStaysInTheStoreAlsoAfterASlowRead` failed before.

## Cost

One more pass over the timers in memory after a slow read.
