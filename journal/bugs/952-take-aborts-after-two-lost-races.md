# 952. A blocking take still aborts as `reserved`

## Who found it

A model that wrote none of the code, while it tried to break the fixes on real nodes.

## How it showed

Among reservations that were given up at once, 10 of 436 takes aborted.

## Cause

A run gave up when the same takes were refused twice at its commit. That is meant for `takeAll`, which cannot choose free copies. The fix of [827](827-take-aborts-for-aborted-holder.md) forgot a refusal only if the run had waited since.

## Fix

`RefusedTakes` gives up only if the run has made those takes again without finding them free.

## Test

`RefusedTakesTest` has the rule. Two loads of short reservations in one JVM passed without the fix too, and were dropped. Only real nodes have shown the race.

## Why the simulation missed it

Its one holder keeps its copies for seconds.

## Cost

A take can go on losing to later reservations.
