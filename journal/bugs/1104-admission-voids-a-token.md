# 1104. An admission that could not end voided a good token

## How it showed

`MajorityWalk` found it in 22 of its first 1,000 seeds. A disk had just begun to hang, and another node returned before its token store answered.

## Cause

The hung replica still answered pings, so the admission began. Its new incarnation voided the token, and the fence was never stored.

## Fix

No incarnation is given until the disks that must store the fence have finished a write.

## What lost

Testing only the followers left 29 of 3,000 seeds failing. The leader's own disk must be tested too.

## Test

`SoundMajorityTest.anAdmissionThatAHungDiskWouldBlockVoidsNoToken`.

## Cost

One more sync on each member in an admission. A member that fails between its test and the fence still costs the token.
