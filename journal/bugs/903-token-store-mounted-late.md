# 903. A token store that was mounted late was never asked again

## How it showed

A model that wrote none of the code found it on real nodes. The volume came 5 s after the nodes had started, and they waited until they were restarted.

## Cause

A bare mount point is an empty store, and a refusal was final.

## Fix

The store is asked until the replica counts. The same mount point could also [give a second verdict](1102-second-verdict-from-a-mount-point.md).

## Test

`SoundMajorityTest.aStoreThatIsMountedLateIsAskedAgain`.

## Why the simulation missed it

Its store failed, but was never another one. `MajorityWalk` mounts it late.

## Cost

A request every 0.6 s from each replica that waits. A node that stops while the volume is not mounted still leaves its token in the mount point, where a later start will not find it.
