# A recorded answer was withheld after a rewind

## How it showed

A tester of the workflows found it. Three workers shared a queue of approvers, and two had approved. A third approver was added, who never answered.
The workflow hung, though both answers were recorded.

## Cause

`CutOffCalls` keeps an answer for the branch that first made the call, while that waits for another call. Otherwise a new branch that asks the same could take it, and the old branch would
[repeat what it did with it](01-rewind-repeats-a-call.md). Here the old branch was never going to ask again.

## Fix

From format 8, a rehearsal shows whether it will. If it does not, a memo frees the answer, and the steps that are not yet stored are made again, so that the answers keep their order.

## Test

`ChangedOrdersTest.anAnswerIsNotKeptForABranchThatWillNotAskAgain`. `RewindsTest.aNewBranchLeavesAnAnswerToTheBranchThatHadIt` guards the other side.

## Cost

One rehearsal and one memo for each such answer. A rehearsal must guess the answer that the old branch waits for. If the branch fails over that guess, the answer is kept until its call has ended or timed out, as before. `KnownRewindBugsTest` shows that, and is expected to fail.
If it asks only after another answer than the guess, it makes a new call.
