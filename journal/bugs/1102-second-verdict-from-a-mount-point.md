# 1102. A bare mount point could give a second verdict on the survivors

## How it showed

A model that wrote none of the code suspected it by reading. It was not run on real nodes.

## Cause

A node whose volume is not mounted has an empty store of its own. It could have a naming declared void there that the real store had upheld. With an old machine, that makes two leaders.

## Fix

A leader registers a naming in its store before it logs it, and only a store that has the registration gives the verdict.

## What lost

One mark for the whole store needs a moment at which exactly one node may create it. A store can be added to a running cluster, so there is none.

## Test

`SurvivorsTest.aStoreThatIsNotMountedGivesNoSecondVerdict`.

## Why the simulation missed it

All its nodes saw one store.

## Cost

No survivors are named while the store is away. A naming from before format 10 is judged by any store.
