# 24. A timer was early after a rewind

**Closed by [the rule of rewinds](../rewinds.md),** which replaced every fix below.

## How it showed

The outside review found it.

After a rewind, a wait of 8 s for another tuple ended in 0.08 s. So did a sleep between two new calls.

## Cause

A timer's key was its length and its occurrence, so a new wait found an old timer that had expired. A cancelled timer kept its first deadline.

## Fix

A timer's [note](01-rewind-repeats-a-call.md) has its match, its line, and its place in the order in which calls and timers were started. It is reused only for the same
wait, and only if its branch has waited for nothing that was started later. Otherwise the wait moves to a new key. A cancelled timer gets a new deadline.

A tester of the workflows found three more. From format 8, one is fixed and one in part (`ChangedOrdersTest`):

- **A `fork` for a new item** inherited a finished sleep. The [first attempts](#attempts-that-failed) failed. It is now fixed for the forks of a `for` loop, with [bug 106](106-new-item-inherits-a-sleep.md).
- **A new item in a loop** did too. If a rehearsal shows that the call which had followed a timer now comes after a later wait at that line, the timer starts again (`Foresight`).
- **A timeout that had expired** ended its wait before a new call beneath it was even sent, and the workflow committed "nobody answered". Such a timer starts again if the call is made by a branch that had made none before the rewind,
  and if each other branch only joins, waits on a private channel with no timeout, or waits for a call that was cancelled when this timer ended. Then only what is new can overtake it.
  A timer that is still running keeps its deadline, and so does one whose wait began before the match that turned false.

## Attempts that failed

1. **Starting more timers again.** All that a `fork` captures counted as its item, and any new call near an expired timeout started that again. A second tester showed that a timer which had won a race
   then lost it to an answer that nobody had cancelled, and both parties were paid. A fork that captures an order was enough, or an audit call in an unrelated branch.
2. **Holding old answers behind such a timer.** A third tester showed that a held answer then lost to a timeout that it had beaten, and that after two rewinds the longer of two sleeps won. 17 of 70 workflows paid twice.

Paying twice is worse than an early timer. So the holding and the rule for forks are undone, and the rule for timeouts is narrowed as above. The guards are `aTimerThatHadWonStaysAheadOfWhatCameAfterIt`,
`aSleepThatIsInNoRaceMakesNoAnswerMissItsTimeout`, `theShorterSleepWinsAgainAfterEachOfTwoRewinds` and `aNewBranchGivesNoSecondChanceToAnOfferThatCameTooLate`.

## Test

`RewindsTest.aNewWaitTakesItsWholeTime` and `aTimeoutThatWasCancelledStartsAfresh`. `theSameSleepIsNotSleptTwice` guards the other side.

## Cost

Format 7. A wait that follows a new call starts again, so a deadline can be later than it would have been. It counts anew towards the limit on calls and timers.

## Review

A second reviewer found two early timers: a sleep in a helper method that was reached by another way, and the sleep of a new item that resembled an old one.
The note now has the whole stack and the item. Both cases are in `aNewWaitTakesItsWholeTime`.

A further review found that a new item skipped its sleep if the items were URIs. That is fixed with [bug 1](01-rewind-repeats-a-call.md). So is the same for items that differ only far inside, from format 8 (`itemsThatDifferOnlyFarInsideAreToldApart`).
A second reviewer then found that entries, joiners and exceptions still looked alike. They are in that test now. Items that are only handles of forks, or comparators of the JDK, are told apart by their order.

## A second tester of the workflows

**A timeout that had won started again, and an old late answer beat it.** An order was refunded, and after a rewind also shipped. The approval had not been cancelled, so nothing held it back. There were two ways:

- A new branch made the timeout start again, and then released an old branch that had only been joining. `mayOvertake` saw only what that branch waited for at the time.
- A changed call before the race made it start again, while the approval after the same call got its recorded answer.

A timer that ends while other calls are awaited now gets a note with the last call that had started by then (format 8). That shows which calls outlasted it without being cancelled. If any did, it does not start again for a new branch.
Nor does it after a new call, if it is heard on a private channel and another branch behind that call waits for an old one (`CutOffCalls.mustStayAhead`). It is then early, which is the lesser harm. No answer is held.
The test is `ChangedOrdersTest.anApprovalThatCameTooLateIsStillTooLateAfterANewCheck`. A rival that is a match or a sleep, or that first makes a new call of its own, is not seen. `KnownOrderBugsTest` shows the match, as part of bug 9.

**A load forgot the rewind.** After a kill or an eviction, an expired timeout again left a new branch no time. So it did if it expired between the rewind and its wait.
Now the rule also covers any timer that has expired by the time that a workflow which was ever rewound comes to wait for it. After a load, only a call that is still unsent counts as new.
The test is `aNewCallGetsItsTimeThoughTheWorkflowWasLoadedSinceTheRewind`. A new branch that sleeps before its call still gets no time, since it looks like an old sleeper that could overtake the timer. `KnownOrderBugsTest` shows that.
The tester's case of a timer that expires after the rewind still fails, since its old call is still open: an older branch waits.

**The first of these fixes made two timers early that had been right.** A tester of the fix found both.

- The only supplier had answered late, and a rewind replaced it with a quick one. The old call had outlasted the timeout, so the new one got no time, though no branch would ask for the old one.
- A slow call in a branch that touches no channel was taken for a rival. So a sleep after a new call took no time, and a timeout ended before its call was sent.

A repair was tried for each, and one of the two holds:

- **Undone: a call whose branch is gone does not count.** A tester of that fix showed three programs that then refunded and shipped. A new branch asked for the old answer again, which was held back for the first timer only, and beat a later one. An early timeout is the lesser harm. `LatecomersTest.aLateApprovalIsStillTooLate` guards against that fix, and `KnownRaceBugsTest` shows the bug.
- **A call does not count if nobody heeded its answer** in the old run (`Bystanders`): its branch did nothing but return, and was never joined. A join that was cancelled counts as a join, and a `cancel()` as doing something.

The same tester flipped a race with the second, through a branch that waited for an old call and then for a shared tuple. Such a branch now keeps the timer expired.

`LatecomersTest` fails without it. It also has five guards, in which the late call is a rival after all. The cost is up to two more notes for a branch whose call was open when a timer ended, under format 8.

## What is left

An expired timeout leaves no time for a changed call, nor for a new branch while an older one could overtake it.
`KnownRewindBugsTest` shows the changed call, and is expected to fail. A new item that has half the values of one that is gone takes over its branch, so its call counts as changed. That is so for the `Copies` of a tuple with one field (`KnownOrderBugsTest`).

A slow call is still taken for a rival if it is open at the rewind, if its branch goes on or is joined, if the parent of that is not the timer's branch or above it, or if another branch waits for a shared tuple. Nothing then shows that it is harmless, and a wrong guess pays twice.
`KnownRaceBugsTest` shows those, and the older branch.

The loops and forks in which a new item still keeps another's sleep are [bug 106](106-new-item-inherits-a-sleep.md#what-is-left). A call whose timeout alone has changed is [bug 105](105-call-keeps-its-first-timeout.md).

A workflow that took notes under format 7 keeps that format's hashes of items. With new ones, the upgrade itself would rename its forks and start its timers again. `KnownRewindBugsTest` shows it, and is expected to fail.
