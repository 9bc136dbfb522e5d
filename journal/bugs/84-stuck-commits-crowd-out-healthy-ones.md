# 84. Commits that wait for a dead shard crowd out those of a healthy one

## How it showed

A reviewer of the memory budget found it.

On a heap of 4 MiB, 150 workflows each read from a healthy shard and wrote to a dead one. Others of their home wrote only to the healthy shard, and had not committed 900 s later.
All committed within 10 s of the dead shard's return. Nothing was lost.

## Cause

Once the memory for attempts is spent, a home has a reserve for each shard, so that a dead one holds up no other (`Coordinator.hasRoomAt`). But an attempt is charged to each shard where it has a part.
Stuck attempts with a part at a healthy shard therefore use up that shard's reserve too. This came with the budget of memory, before which such attempts were not limited.

## Fix

An attempt's whole charge counts against the shards that it waits for: those whose votes are due, or which have not yet settled it. While it waits for none, all of its shards share the charge.
So stuck attempts fill only the dead shard's reserve, and then no further attempt with a part there is let in.

The reserve for holds needs no change. An attempt asks a shard without a leader first and alone, and one that already has holds is aborted after a timeout, which releases them.

## Test

`StuckCommitsTest.alsoIfTheyHaveAPartAtTheHealthyShardToo` failed before the fix. `alsoIfTheHealthyShardHasAlreadyGrantedTheirHolds` lets the shard die amid the commits, with the memory for holds spent too.

## Cost

A little bookkeeping for each vote. No format or protocol changed.

## Review

Nobody else has looked at it.
