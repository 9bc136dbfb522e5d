# 828. A consumer that is deleted and defined again charges twice

## Who found it

A model that wrote none of the code, on real nodes.

## How it showed

The new consumer started a second workflow for a tuple whose first still ran, under another key.

## Cause

A delete dropped the state with its runs. A change of the key or the match likewise dropped tuples that awaited a retry, and a change of the channel gave their keys to equal tuples there.

## Fix

A consumer with runs is only hidden by a delete. Its controller goes on collecting endings, and erases it when no run and no tuple with deeds is left. A run now names its channel, and keeps its deeds for as long as its tuple exists. For a consumer with another name, see [950](950-second-consumer-pays-again.md).

## Wrong guesses, and options that lost

The first version never erased the consumer: one round put a run aside and took it back, and a transaction's takes come before its puts. `TriggersTest.nothingIsLeftOfADeletedConsumerOnceItsRunsHaveEnded` showed that.

## Test

`ConsumerDeedsTest.aConsumerThatIsDeletedAndDefinedAgainAdoptsItsRuns`, `deedsOutlastADeleteOrAChangeThatLeavesTheirTupleOut` and `anotherNameDoesNotGetTheSameTuplesWhileTheyHaveRuns`. Planted: `delete-forgets-runs` and `change-forgets-deeds`.

## Why the simulation missed it

Its operator deleted triggers only at the end.

## Cost

A hidden consumer counts among the 500.
