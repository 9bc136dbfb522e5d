# 895. Current disks that came back to earlier machines counted as lost

## How it showed

A model that wrote none of the code found it on real nodes. After clean stops, the volumes ran on other machines and returned, or changed places. Every node called its disk old, and the status advised a restore.

## Cause

Any head that did not match the machine's mark was taken for an older one, though marks of different starts had no order. The file of marks was also shared by all nodes that used one path.

## Fix

Serial numbers rise over all starts of a disk, and begin with the term (`MarkOrder`). A disk that is later than the mark is unproven, as after a reboot. A node that claims a folder clears the marks that another node left for it.

## What lost

Calling every mismatch unproven is simpler. But an only replica trusts an unproven disk, so it would have served from an old copy that is caught today.

## Test

`SoundMajorityTest.disksMayReturnToMachinesThatHaveTheirEarlierMarks` and `MarksTest.theyServeOnlyTheNodeThatLeftThem`. Two more stories check that an old copy is still not believed.

## Why the simulation missed it

A machine and its disk always moved together. `MajorityWalk` and the fault `VOLUME_MOVE` part them.

## Cost

An old copy that has since run elsewhere in a later term is now unproven where it was lost. Serials from before format 10 are judged as before.
