# 250 and 251. A late reply could go to the wait that had timed out

## How it showed

A workflow asks two questions on one channel. The first wait times out, the price changes, and the buyer says yes to the second question.
At the new price the workflow made one more `read` before its questions. It committed the yes as the answer to the first, with no conflict.

## Cause

A wait was known across rewinds by the number of *all* blocking matches before it in its branch. With another number it had no memo, and took the tuple at once.

## The first fix

Only timed waits for the same patterns are counted, as calls are counted by their requests.

## Test

`TimedOutWaitsTest.aWaitIsKnownThoughARewindAddsOrRemovesOthersBeforeIt`.

## What that left

Both results are serializable, and are what every such wait did at c80dc072.

- **250.** The rewind gives the wait's branch another place among the forks, changes its patterns, or adds or removes a timed wait for the same ones. Which wait is "the same" cannot be decided in general.
- **251.** The wait is a choice, and a later alternative has a spare copy. [It then got its first](timeouts-rewind-for-ever.md#cost).

## The second fix

[No wait is recognised any more](../timed-out-waits.md#no-wait-is-recognised-any-more). `TimedOutWaitsTest` crosses seven changes with four ways of asking, and the simulation's listeners move, change and choose.
