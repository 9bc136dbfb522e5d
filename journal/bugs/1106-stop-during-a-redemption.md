# 1106. A stop just after a start spent the token and left none

## How it showed

A model that wrote none of the code found it by reading.

## Cause

An unproven replica stopped at once, even while its keeper was spending its token.

## Fix

The stop waits up to 2 s for the answer, and then leaves a new token as usual. A kill at that moment still costs the token.

## Test

`SoundMajorityTest.aStopDuringARedemptionLeavesANewToken`.

## Why the simulation missed it

The replication walks demanded progress only once every node was back, and then a unanimous vote ends any wait.

## Cost

A node that waits for its keeper takes 2 s longer to stop.
