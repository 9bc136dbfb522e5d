# A workflow whose commit was refused could spin

## How it showed

The author ran 2,000 new seeds of the simulation, and seed 7100407 never ended. One purchase was loaded, run and refused over and over, so no virtual time passed. It was not shown on real nodes, where it would keep two lanes busy until the home had room.

## Cause

A home that has no memory for an attempt refuses it, and tells the worker to drop the run. That order goes to the lane of the home's shard, but this run was on another lane of the same node, presumably since a split had changed its home. So it stayed, and tried again at once.

## Fix

After four refusals in a row, a run pauses before each further load.

## Test

`SingleRunsTest.aRunWhoseCommitsAreRefusedDoesNotSpin` runs that seed, which hung before the fix.

## Cost

Such a run still tries again after each pause, until its home has room.
