# 822. A consumer wires one invoice five times

## Who found it

A model that wrote none of the code, on real nodes.

## How it showed

A workflow made a once call, and then failed on a question. Each of the five default attempts sent the call again.

## Cause

What was handed from one attempt to the next was used only for the ages of keys.

## Fix

A once deed that an earlier attempt may have made is withheld, and its workflow is paused as `already-sent`. So is a keyed deed that `onCancel` has withdrawn, whose service would repeat its 202 and never answer. A deed that never left, or was clearly refused, is struck off and may be sent again. See [the design](../attempts-as-one-history.md).

## Test

`ConsumerDeedsTest.aOnceDeedThatMayHaveActedIsNotSentAgain`, `aDeedThatWasWithdrawnIsNotSentAgainUnderItsKey` and `aRetryThatAnEarlierReleaseHasListedOrStartedKnowsItsOnceDeed`. Planted: `attempt-resends-once-deed`.

## Why the simulation missed it

The simulation's consumer made no calls, and its checker knew deeds only by workflow.

## Cost

Any failure after a once deed needs a person, who must give the answer by hand.
