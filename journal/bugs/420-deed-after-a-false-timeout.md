# 420. A wait passed over its own tuple, and a deed told of the timeout

## How it showed

A workflow reads a price, polls for a reply until a deadline, and otherwise mails "you never replied". The fourth poll took the reply, and the price changed.
The new run had time for one poll. That passed over the reply, and the mail went out.

## Cause

A wait passes over a late tuple while the run has had fewer timeouts than the one that took it. That is a guess, and it was put to the test only at the commit.

## Fix

The finding names the tuple, so that a replay knows of it too. Until the run takes that tuple, a new deed pauses the workflow if it comes from the wait's branch, from one below it, or after its join.

It would have been shorter to check the timeout's claim before the deed, and so rewind to the wait. But once an owed deed has been waived, that hands an untaken reply to the earlier wait.

## Test

`TimedOutWaitsTest.noNewDeedFollowsATimeoutThatPassedOverALateTuple`. `aLoopThatPollsIsNotPausedByAnotherBranchsRewind` shows that other branches go on.

## Cost

An operator can send the deed or cancel, but cannot give the tuple to the wait that has timed out. A branch that hears of the timeout only through a channel is not held back.
