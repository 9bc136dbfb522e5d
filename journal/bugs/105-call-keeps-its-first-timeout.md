# 105. A call keeps its first timeout after a rewind

## How it showed

A tester of the workflows had a tuple change a call's timeout from 3 s to an hour, on three real nodes with no fault. After the rewind the service's reply got 410, and the workflow aborted as timed out "with a timeout of 3600 s".
A timeout is promised not to be early.

## Cause

A call's key and note leave out its timeout. That keeps the call from being sent again, but it also keeps its deadline.

## What is left

All of it. No fix was tried: the guide was changed at first, and a second reader reopened it. A migration with `--allow-repeats` can already give an open call a new timeout, and a rewind could do the same.
A call that has timed out before the rewind needs more, since its reply may have been refused.

## Test

`KnownOrderBugsTest.aCallGetsTheLongerTimeoutThatARewindHasGivenIt` is expected to fail.
