# 824. A program's own reason is taken for a reservation

## Who found it

A model that wrote none of the code, on real nodes.

## How it showed

`abort("reserved for members")` used up no attempt, so the tuple was tried for ever.

## Cause

The trigger read the reason's text. It knew a lost tuple by text too. Three checks of replays compared the reason with `diverged`, which a program can also give.

## Fix

`Ending.cause` is an enum that only the runtime sets. Those five places, and the triggers' own transactions, go by it. The other comparisons that a search found are of pauses and transactions, whose reasons no program chooses.

## Test

`ConsumerDeedsTest.aProgramsOwnReasonMeansNothingToItsConsumer`. Planted: `own-reason-counts-as-cause`. The three checks of replays have no test of their own.

## Why the simulation missed it

None of its consumers' programs gave one of the runtime's reasons.

## Cost

A field in format 10. A run that ended before the upgrade, and is collected after it, counts as a plain failure.
