# 107. A watcher that its parent had cancelled can win after a rewind

**Closed by [the rule of rewinds](../rewinds.md),** which replaced every fix below.

## How it showed

A parent cancels its watcher for a withdrawal, and tells the buyer "shipped". After a rewind it first makes a new call. A withdrawal comes meanwhile, and the watcher tells the buyer "withdrawn".
That is the harm of [bug 9](09-rewind-flips-a-race.md). The author of 06847402 noted that it reopens this race, and a second reader showed it.

## Cause

Before that commit such a watcher was held back, and so slept beside a tuple that came during the new call, though a waiting match is promised to wake. Now it takes that tuple.

## What is left

All of it. Both rules have been tried, and each breaks a promise.

A third attempt held the watcher back only if its parent had gone on to make a call after cancelling it. That passed this bug's test, and failed the guard below, whose parent also makes a call after the cancel.
The two histories are alike: a match is cancelled, a call follows, a rewind puts a new call before the cancel, and the tuple comes. They differ only in what that later call means to its service, which no node can know.

Letting the match wake, and holding back only the calls that follow it, was considered and not built. A helper that forwards messages for its parent has the same history too. If the parent's new call
waits for such a message, the workflow would hang.

## Test

`KnownOrderBugsTest.aWatcherThatHadLostToItsParentLosesAgain` is expected to fail. `ChangedOrdersTest.aWatcherThatItsParentHadCancelledSeesATupleThatComesAfterTheRewind` guards the other side.
