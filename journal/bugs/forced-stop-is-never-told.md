# An archive that was stopped by force could be promoted for ever

## How it showed

The store is away, so the operator stops the archive by force, and deeds go on. Weeks later the cluster is lost, and its standby is promoted. Nothing pauses, and deeds are repeated.
The manual warned of it.

## Cause

Only the archive's last cut says that its cluster went on without it, and a forced stop never wrote one.

## Fix

The view keeps the URLs of such archives, also once another is started. The leader of shard 0 tries to end each every 2 s, until it succeeds.

That left one case: the cluster is lost before it reaches the store again. The store then holds the same bytes as if there had been no stop, so no promotion can tell the two apart.
Only dropping `--force` would close it, and then a store that is gone for good would hold up all deeds for good. So we thought: [a lease](../archive.md#a-promotion-must-prove-that-it-knows-every-deed) has closed it since.

## Test

`StalledArchiveTest.oneThatWasStoppedByForceIsEndedOnceItsStoreIsBack`.

## Cost

One read every 2 s for as long as such a store stays away.
