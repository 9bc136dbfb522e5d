# 451. A consumer's first attempt pauses over a key that was never sent

## How it showed

A consumer's workflow makes 40 deeds, sleeps for two minutes, and charges with a key that lasts for one. The charge was withheld, though no attempt had come before.

## Cause

Since [220](220-later-attempt-sends-a-forgotten-key.md), the keys beyond the 32nd share one time, and any unlisted key is taken to be that old. The running attempt's own deeds set that time too.

## Fix

An unlisted key gets only the time that earlier attempts handed on, which is in the workflow's start. Its own calls know their own times, as those of any workflow do.

## Test

`SharedKeyLifetimeTest.aFirstAttemptIsNotHeldBackByItsOwnManyDeeds` failed before.

## Cost

Nothing more is stored. After an earlier attempt with over 32 deeds, a new deed can still pause for an operator.
