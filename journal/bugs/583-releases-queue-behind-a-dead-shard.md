# Releases queue behind those for a shard that is down

**Open.** It costs time and sales, but no data.

## How it showed

On three real nodes with one replica, one node was frozen, and 398 holders of its stock were cancelled. Then a holder of a healthy shard's last copy was cancelled, at the same home.
Its copy was still reserved 20 s later. It was free within 3 s of the thaw.

## Cause

All releases are calls of one service, of which a home has at most 256 under way. Those for a shard without a majority wait for it.

## Fix

None yet. A timeout would make `ServiceHealth` hold back the healthy shards' releases too. It needs a window for each shard, which must follow splits.

## Test

`ReleasesTest`: behind 20 such releases the copy is freed, and behind 300 it is not.
