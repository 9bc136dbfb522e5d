# 106. An item that replaces another in a loop inherits its sleep

## How it showed

One branch sleeps an hour for each order, and then makes a call for it. If a rewind finds another order in the old one's place, that call is made at once. A timer is promised never to be early.
A tester of the workflows found it for new items in general ([bug 24](24-early-timer-after-a-rewind.md)), and the author of that fix noted this remainder.

## Cause

Nothing says which item a loop's sleep is for. The history is the very same as that of one item whose request has changed after its sleep, which must not be slept twice (`RewindsTest.theSameSleepIsNotSleptTwice`).
If the old item's call had not been made yet, a rehearsal has nothing to compare either.

## What is left

All of it. Sleeping again in both cases would never be early, but any changed call would then cost its whole sleep once more. That was not tried. `forkEach` names the item, and avoids the bug.

## Test

`KnownOrderBugsTest.anItemThatReplacesAnotherInALoopTakesItsWholeSleep` is expected to fail.
