# 898. A stop token and its holder waited for each other

## How it showed

The simulation found it, in seeds 730101954 and -730198384 at `5ddb48be`, and a model that wrote none of the code showed it on real nodes. One of five was gone, a second stopped cleanly, and its holder lost power. A kill would have been harmless.

## Cause

A replica gave up its mark for a token whenever any voter was missing. Among five that is needless with one missing, since the other three can admit it.

## Fix

It leaves a token only if those that stay could not admit it. [With two missing](1108-clean-stop-depends-on-its-holder.md) the wait remains.

## What lost

Letting the mark count again once the holder has rebooted is unsafe. A copy may have redeemed the token, and the holder's disk may be from before that.

## Test

`SoundMajorityTest.withOneOfFiveDownACleanStopSurvivesThePowerCutOfAnyOther`. The two seeds pass, but tell other stories by now, so they guard nothing.
With this fix alone on `5ddb48be`, -730198384 passes and 730101954 still fails: three voters were missing at its stop, which is the open case.

## Cost

With one of five down, an eviction and a power cut of another node at the same time now wait for the fifth. Before, they did so only if the other node was the holder. A token store covers it.
