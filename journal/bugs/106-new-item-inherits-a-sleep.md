# 106. An item that replaced another in a loop inherited its sleep

**Closed by [the rule of rewinds](../rewinds.md),** which replaced every fix below.

Fixed in part.

## How it showed

One branch sleeps an hour for each order, and then makes a call for it. If a rewind found another order in the old one's place, that call was made at once. So it was if each order had a `fork`. A timer is promised never to be early.
A tester of the workflows found it for new items in general ([bug 24](24-early-timer-after-a-rewind.md)), and the author of that fix noted this remainder. The independent check showed the fork.

## Cause

Nothing said which item a loop's sleep is for. The history is the very same as that of one item whose request has changed after its sleep, which must not be slept twice (`RewindsTest.theSameSleepIsNotSleptTwice`).
If the old item's call had not been made yet, a rehearsal has nothing to compare either.

## Fix

The history does not say it, but the suspended frames do: they hold the iterators of the loops around the sleep, and those are Fermata's own. A sleep's note now has a hash of the items that they are at (`LoopItems`).
A fork adds those items of its parent's loops that it captures. A sleep that finds the timer of other items starts again (`CutOffCalls.settleInheritedSleeps`). Four limits keep the [earlier regressions](24-early-timer-after-a-rewind.md#attempts-that-failed) away:

- An item is known by its first value alone. An order whose version has changed keeps its sleep, so one that changes often cannot keep the workflow from committing.
- An item that has slept at that line in an earlier run, and has only moved up, is not new.
- The sleep starts again only if no race can depend on it. That is, every other branch only joins.
- Later timers do not start again because of it. They do after a new call, as before.

## A part that was undone

At first a sleep also started again beside busy branches, if the workflow had no private channel, had never cancelled a branch, and did not wait for the first of several.
A tester of the fix found two races that this missed: one for a shared tuple, and a `first(1)` that the parent reaches after both branches have ended. In each, an order was refunded, and after a rewind also shipped.
Neither can be seen when the sleep begins, and paying twice is worse than an early timer. `RefundsTest.aSleepForAReplacedLineStillBeatsALateApproval` has both.

## What is left

- A loop that counts, polls a queue, takes tuples, or goes over an array, a set of enums or a program's own collection has no such iterator. Nor does a fork outside a loop, or one that captures only something computed from its item.
- Two items with the same first value count as one, and an item that is a collection or no record has no first value.
- A sleep keeps the old timer if any other branch waits for more than a join, even for a sleep of its own. A match's timeout always keeps it.

Starting all of those again was tried for forks, and paid twice.

## Test

`ReplacedItemsTest`, `KnownOrderBugsTest.anItemThatReplacesAnotherInALoopTakesItsWholeSleep` and `KnownRewindBugsTest.anItemThatReplacesTheOnlyItemOfAForkTakesItsWholeSleep`.
`KnownOrderBugsTest.soDoesOneInALoopThatCounts` and `aNewItemTakesItsWholeSleepWhileAnotherBranchWaits` show what is left, and are expected to fail. So does `KnownRaceBugsTest`, for equal first values and for a match's timeout.

## Cost

Format 8: a hash in the note of each sleep in a loop, and in the checkpoint of each branch that was forked for an item. Each turn of a loop over a collection looks up a thread-local, which was not measured.
An item whose first value changes, such as a count or a time, sleeps again at each rewind, as any changed item of a `forkEach` does.
