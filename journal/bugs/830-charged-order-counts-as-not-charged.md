# 830. `mayHaveActed()` is false though an earlier attempt's outcome is unknown

## Who found it

A model that wrote none of the code, on real nodes.

## How it showed

The first attempt got 504s after the bank had charged. The second got 429s under the same key, and committed "not charged".

## Cause

`PastSends.isInDoubt` looked only at this workflow's sends.

## Fix

A deed that the tuple's history lists is in doubt from the start, and stays so when an operator renews its key.

## Test

`ConsumerDeedsTest.aRefusalMayHaveActedIfAnEarlierAttemptsOutcomeIsUnknown`. Planted: `attempt-trusts-a-refusal`.

## Why the simulation missed it

The simulation's consumer made no calls, and its checker knew deeds only by workflow.

## Cost

None. Outside consumers, two calls under one business key still know nothing of each other.
