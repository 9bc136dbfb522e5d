# 823. An attempt that meets a reservation after a deed is repeated without a pause

## Who found it

A model that wrote none of the code, on real nodes.

## How it showed

One order's deed was sent 320 times in 20 s, and the trigger showed no failure.

## Cause

The retry was set a minute ahead. `isDueAt` took any wait beyond the backoff for the work of a wrong clock, and so for over. Such attempts were also never counted.

## Fix

The bound includes that minute. An attempt counts once its tuple has a deed, the others are counted as `refused`, and both show in `lastError`. A tuple that waits for this reason is set aside, and holds no place.

## Test

`ConsumerDeedsTest.anAttemptThatMeetsAReservationAfterADeedWaitsAndCounts`.

## Why the simulation missed it

The simulation's consumer made no calls, and its checker knew deeds only by workflow. [A story](../stories.md) now catches it, planted as `refused-attempt-does-not-wait`.

## Cost

A tuple with deeds can become a dead letter because of a long reservation, if its workflow uses `tryTake`.
