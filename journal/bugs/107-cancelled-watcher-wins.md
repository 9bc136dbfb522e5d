# 107. A watcher that its parent had cancelled can win after a rewind

## How it showed

A parent cancels its watcher for a withdrawal, and tells the buyer "shipped". After a rewind it first makes a new call. A withdrawal comes meanwhile, and the watcher tells the buyer "withdrawn".
That is the harm of [bug 9](09-rewind-flips-a-race.md). The author of 06847402 noted that it reopens this race, and a second reader showed it.

## Cause

Before that commit such a watcher was held back, and so slept beside a tuple that came during the new call, though a waiting match is promised to wake. Now it takes that tuple.

## What is left

All of it. Both rules have been tried, and each breaks a promise. Holding the watcher back only if its parent went on to make a call after cancelling it was not tried.

## Test

`KnownOrderBugsTest.aWatcherThatHadLostToItsParentLosesAgain` is expected to fail. `ChangedOrdersTest.aWatcherThatItsParentHadCancelledSeesATupleThatComesAfterTheRewind` guards the other side.
