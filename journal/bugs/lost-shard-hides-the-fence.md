# A cluster that had lost a shard never saw its fence

## How it showed

With one shard leaderless, a promotion left the old cluster open to writes, though it could reach the store. That is just when one would promote.
`fermata archive` gave no reason for the stall either. With the store silent, or with no leader of shard 0, it gave no answer at all.

## Cause

Only the cutter looked for a fence, at the end of a try, and a try waits for every shard.

## Fix

Each shard's leader has a `FenceWatch`, which reads the latest cut whenever none has been written for 2 s beyond the usual time. A deadline for the cutter's try would not have covered shard 0, where it runs.
The status names the store or the shard that is silent.

## Test

`StalledArchiveTest.aShardWithNoLeaderIsNamedAndHidesNoFence` and `aSilentStoreIsNamed`, which failed before.

## Cost

While no cut is written: one listing for each shard, and then two reads every 2.5 s.
