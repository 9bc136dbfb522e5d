# 831. A paused consumer forgets how a run that was set aside has ended

## Who found it

A model that wrote none of the code, on real nodes.

## How it showed

After a pause beyond the retention of outcomes, one order was charged twice, or two orders once.

## Cause

A home kept an outcome only for runs on the trigger's list, and not for those set aside. Their endings were collected only while the trigger was active, and had a place. A missing one was taken for never started.

## Fix

A home keeps the outcome until the run is in neither place. `RunEndings` collects in every round, and a retry without a place stays set aside with its deeds. If an earlier release has already lost the outcome, the next attempt pauses.

## Test

`ConsumerDeedsTest.aPausedConsumerKeepsTheDeedsOfARunThatWasSetAside` and `aPausedConsumerDoesNotGiveACommittedRunsKeysToAnEqualTuple`. Either half of the fix alone would pass them.

## Why the simulation missed it

No run of its consumer was ever paused. [A story](../stories.md) now catches it, planted as `paused-consumer-forgets-endings`.

## Cost

One more read for each trigger whose runs a home is about to unpin.
