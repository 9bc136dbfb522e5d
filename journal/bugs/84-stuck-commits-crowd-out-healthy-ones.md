# 84. Commits that wait for a dead shard crowd out those of a healthy one

## How it showed

On a heap of 4 MiB, 150 workflows each read from a healthy shard and wrote to a dead one. Others of their home wrote only to the healthy shard, and had not committed 900 s later.
All committed within 10 s of the dead shard's return. Nothing was lost.

## Cause

Once the memory for attempts is spent, a home has a reserve for each shard, so that a dead one holds up no other (`Coordinator.hasRoomAt`). But an attempt is charged to each shard where it has a part.
Stuck attempts with a part at a healthy shard therefore use up that shard's reserve too. This came with the budget of memory, before which such attempts were not limited.

## Fix

None. It was found too late to try one. An attempt could be charged only to the shards that have yet to answer it. The reserve for holds, which is also kept by home and shard, may need the same.

## Test

`StuckCommitsTest.alsoIfTheyHaveAPartAtTheHealthyShardToo`, which is expected to fail. The same case passes if the stuck commits need only the dead shard.

## Cost

None.

## Review

Nobody else has looked at it.
