# 899. A token store that worked got no token

## How it showed

A model that wrote none of the code found it on real nodes. A bucket answered one write with 503, or 64 shards shared a folder whose syncs took 10 ms. The majority that returned then waited for the last node.

## Cause

`CleanStop` tried once. `FolderStore` had one lock for all objects and nodes, held over two syncs.

## Fix

A stop tries again until its 2 s are over, each time with a new token. Each object of a folder has its own lock.

## Test

`SoundMajorityTest.aStoreThatFailsForAMomentStillGetsTheTokens` and `FolderLocksTest`.

## Why the simulation missed it

The whole simulation had no token store. Half of its runs now have one.

## Cost

A stop takes 2 s longer while the store refuses everything. One empty file beside each token.
