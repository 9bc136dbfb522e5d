# 1. A rewind sent a once call twice

**Closed by [the rule of rewinds](../rewinds.md),** which replaced every fix below.

## How it showed

The outside review found it.

A purchase forked a quote for each supplier, and then a payment. A supplier was added during the approval. The card was charged twice
under two keys, and the approver was asked again. No node failed.

## Cause

A key hashes its branch's path, and the path counts the parent's forks. One fork more renamed every later branch, and with it its
calls, timers, times and random numbers.

## Fix

Keys are derived as before, so running workflows keep theirs. A workflow now also stores *notes*, as memos in its call table: the request
behind each key, the lambda and values behind each path, the line behind each `now` and `random`. After a rewind:

- `Names` gives a new branch the path of the cut-off branch with the same lambda and values, and a draw the key that it had at its line.
- `CutOffCalls` gives a call with a new key a cut-off call with the same operation and request, from any branch. It waits with that until the
  answer is next in order, so the branch that first made the call has had its chance.
- Each renaming is a journal event, so a replay does not depend on the notes, or on lines that a migration changes.

A workflow of an earlier version gets its notes from the replay that precedes any rewind.

Format 8 adds three things:

- **A fork is known by all that it is given**, and no longer by its first 256 values. A branch's draws are noted beyond the 200th, if calls or forks lie between.
- **`DrawSearch` gives shifted draws back to their items.** In a loop, or in a fork that is given an index, nothing says which item a draw is for, so it asks the program.
  Before a new call is sent, a copy of the workflow runs ahead with other orders of the old draws, and sends nothing. If an order brings back a cut-off request byte for byte,
  further rehearsals find the draws that this needs, and those move. It does not matter what the program computes from them. A draw never moves without such evidence.
- **If they cannot move**, since another item's request has left with them, the workflow is paused as `possible-repeat`. A resume lets the call go.
- **`OtherLines` offers the draws of other lines**, for a recursion, a first item that is handled apart, and a migration. A new call takes the last draws of a missing one, readings for readings and numbers for numbers. The evidence must be the same.
- **An item that has changed in most of its values** looks new, and got other draws and another id from `startAfterCommit`. A tester of the workflows found that. The search now tries the paths of the cut-off forks that share a value with it, and keeps one that brings back a request (`ChangedOrdersTest`).
  To accept any value that singles a fork out would give a new order the reference of an old one with the same status.
- **A loop that checks its answers is searched in steps.** A tester of the fixes of the rewinds found that one which had lost an item paid later items twice, with no pause. Its rehearsal ends at the first new call, over the lent answer.
  So the search knew only the draws up to there. And each proposal moved all draws of a line, which made an earlier item fail its check before the call in question was reached.
  If other draws have made a rehearsal end sooner or later, the search now ends with steps: only the new calls take the last draws of each missing call, and after each success it begins again with the call that has come into sight. The evidence must be the same as ever.
  Steps count against the budget only once one has saved a call, so they do not use it up for a loop whose requests have merely changed. Nothing new is stored, and a replay does not search.
- **Steps are also tried if the program may stop at its very first call.** A tester of the steps found two loops that still paid twice: one whose requests hold a number for the batch and which loses its first item, and one that skips items by chance.
  Both draw for two purposes at one line, so no shift moved the item's number alone. And since the first call was already the new one, no shift made the rehearsal end sooner, which was the only sign that steps are needed.
  Now it is enough that the rehearsal fails, or that no branch makes a second new call (`DrawSearch.mayStopAtANewCall`). The pause that followed such a repeat said "Nothing was sent twice". It now speaks only of the call that it has stopped.
- **`BulkSteps` serves a checking loop that draws for all its items ahead.** The items before the new call keep their draws, and all later ones take those of ever farther neighbours.
- **Steps for a loop's first new call may use the whole budget**, and the workflow is paused if that runs out. They used to end without a pause after a quarter of it, so a list of 240 that lost 118 in a row paid the rest twice.
- **A checkpoint is put off** while cut-off calls with draws are open, since a rehearsal cannot go back behind one. It is never put off beyond the usual 1,000 events.
- **A call that no whole search has examined pauses the workflow**, if it follows a draw that a missing call of its operation did not follow. That is so if the budget has run out, or if a checkpoint that could not be put off hides the draw.
  One resume lets all such calls of the run go. To load an earlier checkpoint in place of that pause was weighed and not built: it would replay more than 1,000 events, for each call near a checkpoint.

A workflow from before format 7 whose rewind needs a load, as it does behind a checkpoint or in a sandbox, is first replayed to its end, which takes the missing notes.

## What is left

These concern requests that hold `now()` or `random()`, in a loop or in a fork that is given an index:

- Only a workflow's first 60,000 notes are kept, and only the first 200 draws in a row. The search does not see the others. `KnownRewindBugsTest` shows it, and is expected to fail.
  A pause in their place would hit any program that shuffles a long list and then makes a changed call.
- The search tries shifts, and the last 12 draws before each missing call. It misses values that were drawn farther ahead and are now needed in another order, and two values of one kind that have changed places.
  To try all orders takes exponential time, and nothing else says what a program computes from a draw.
- A loop that checks its answers, and draws for all its items ahead, repeats calls with no pause unless its nth call takes the nth item's draws, give or take a call or two. Each further guess costs a rehearsal for every item.
- After a run's first new call of an operation, steps that have saved no call still end without a pause, after a quarter of the budget. That takes dozens of items in a row gone from a long list.
  Such a run looks like a loop whose requests have all changed, and by the cost of the steps a pause would stop those from some 80 items on.
- An item that keeps no value of its own among its first 12 is a new item.
- A search ends after 100,000 moves, and later ones of the same run sooner. The workflow is then paused, but not for the first draw at a line in a `forkEach` whose item is no bare number.
  So an index that is wrapped in a record is searched for only as far as the budget goes.

`KnownDrawBugsTest` shows the notes, the order, and both checking loops, and is expected to fail.

A workflow that took notes under format 7 keeps that format's hashes of items. One from before has no notes on what a rewind cut off before the upgrade.

Two histories cannot be told apart: an item whose request has changed, and a new item in the place of one that is gone. Both keep the old draws. Nothing is sent twice by that, but if the old item returns in a later rewind, the workflow is paused.

## Test

`RewindsTest`, with and without checkpoints. `GeneratedRewindsTest` runs generated programs on the in-memory cluster, rewinds each three
times among failovers, and fails if a service sees a once request more often than one run made it. It found that the first version of this fix gave
a removed item's random numbers to a new item. The simulation has such programs too (`Improvisations`), and `SENT_ONCE` fails on the old code.
`ShiftedDrawsTest` has loops, indexes, draws in bulk, draws for only some items, recursions, a first item apart, loops that check their answers, and the three pauses. `RewindsTest.itemsThatDifferOnlyFarInsideAreToldApart` and `RewindAfterUpgradeTest` have the rest.
`ReceiptsTest` has the batch, the skipping, the draws made ahead and the long gap. Each of its cases pays twice without the fixes.

## Cost

Format 7: the memos, the event `RENAME`, and more fields in checkpoints. Until it is on, the old rules hold. A note takes about 35 bytes for a call and 60 for a
fork, in the log and for as long as the journal is kept. Each call hashes its request once more, and each timer and noted draw walks its stack.
A call that has moved to another branch waits while its old branch waits for a service, and from format 8 only if that [may ask again](answer-kept-for-its-old-branch.md). The effect on speed was not measured.

Format 8: a call's note also has its operation and the draws that led up to it, which is 5 bytes and 8 for each draw. Each fork hashes all that it is given.
A run that has cut-off calls and makes a draw is rehearsed once. If requests have changed or gone, it is rehearsed about once more for each of those, which can move it to a sandbox. That takes some seconds of CPU time at most, unless it makes many draws in a row: with 3,000, one rewind took 40 s.
On three nodes that shared two busy cores, a loop of 600 calls that had all changed took 45 s to run again. Before memos counted the costly searches, each load in the sandbox searched anew, and it made one call a second.
That was seen with a script on real nodes, and has no test in the project.
A search that cannot finish now pauses a workflow that may have been right: a loop in which all requests had changed went on with 140 items and was paused with 200. If each also held a changed answer, it went on with 20 and was paused with 28.
Steps take a few rehearsals for each item that has moved: a loop that checks its answers got its values back with 60 items, and is paused with 160. Steps that save nothing can add a quarter of the budget to each search.
The whole budget for a first new call can pause a checking loop that was right. With one item replaced in the middle, one of 170 items with three draws each is now paused, and went on before. One of 320 with one draw each still goes on.
After a rewind, a sandbox may replay up to 1,000 events at each load, where it had a checkpoint at each wait.
The rewind of a workflow from before format 7 can replay more than 1,000 events.

## Review

A second reviewer broke the first version in five ways, which are fixed and in `RewindsTest`: a new branch took an answer whose own branch was still waiting for
another call; a migration hid the cut-off forks; items in maps, in groups or with equal hashes were confused; and a draw in a helper method was known by its top line alone.
The sixth, a fork that is given an index, was left at first. A purchase that the previous version had parked was rewound after a rolling upgrade, and paid once.
The independent check found that workflows which stayed in a worker's memory across the switch of the format took no notes. They are now reloaded (`RewindAfterUpgradeTest`).

A further review found that items which are a `URI`, a `Currency`, a `Locale` or an `OptionalInt` all looked alike, so one more item repeated the payments of the others.
That is fixed (`itemsOfOtherShapesAreKnownToo`). Items that differ only far inside were left at first. Enums, equal items, channels, operations, nested groups and 600 generated programs held.
The reload at the switch of the format was only read.

A second reviewer attacked format 8 with `now()` alone, sleeps, a reversed list, a new operation, a blocking read, nested draws and 1,100 events for each item. Nothing was sent twice.
But a loop that checks its receipts, or that draws a varying number of times, is paused after one new item, which the documents now say. Items that are exceptions, joiners or subclasses of the JDK's entries
looked alike, and 9,000 forks that shared a string of 900 KB took 12 s. Both are fixed. Not tried: a guessed answer that sends a rehearsal into a long loop inside the JDK, which would pause the workflow as a runaway.

A third reviewer rewound 15 more shapes of program three times each, in six runs with draws in their requests and six without. Without draws nothing was sent twice or paused.
With them, nested loops, chunks, waves, random sleeps and ids of 16 draws held. A recursion, and a loop whose first item is handled apart, paid twice without a pause. `OtherLines` has since fixed both.
Two branches that shared a queue were paused in five runs of six, and a loop that asks for one of four quotes by chance in one.
Counting draws against the search's budget shortened the 40 s above to about 7. It was dropped, since a shorter search misses more repeats.
The author of the steps rewound 11 shapes of loop in 16 ways each, with and without them. Of the 176 runs, 72 had paid twice. Now 49 of those commit without a repeat, 12 are paused, all with a new item, and 11 still pay twice, all with draws made ahead. No run that had been right was paused.
Tidewell's purchase was never paused: not in 16 runs with a negotiation whose stock or funds vanished, nor in 26,000 purchases of the scenario `hot-item` on real nodes.

A tester of the steps compared 280 rewinds on real nodes. Repeats fell from 99 to 4, and none was new. All four are of a checking loop that loses its first item, and whose requests also hold a random number from before the loop.
That is fixed, as above. It takes both draws on one line. A checking loop of 100 items whose requests have all changed now takes two to three times as long to get through its rewind.

The author of that fix ran the tester's shapes and 17 more in memory, before and after it, with the same random numbers. Of 666 rewinds of six items, 59 had paid twice. Now 49 of those commit, and 10 with a new item are paused.
Of 370 rewinds of 24 items, 41 had paid twice, and of 1,200 that choose by chance, five. None does now, and none that had been right is paused. The rewinds of 24 items took about 30% longer in all, in one run.

## Records that share a value

**Open, and no fix was tried:** it was found last. A tester of the migrations changed carts at random, four times each, with no migration. Of 30 orders whose `forkEach` was given records of an id and a quantity, 2 paid a line twice. None did that was given the id alone.
The likely cause, by reading, is that an equal quantity is half of such a record's values, so a new line takes over the path and the draws of one that is gone, and that one later returns. `KnownLineBugsTest` shows it, and is expected to fail.
