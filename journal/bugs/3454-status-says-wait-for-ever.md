# `fermata status` says to wait for what cannot happen

**Found by.** An outside review of release 0.6, on real nodes.

**How it showed.** A switched shard was moving to an old spare, and the status said to wait until no replica waits.

**Cause.** That replica waited for its own node's upgrade.

**Fix.** Such a move now ends by itself wherever that is safe: see [3456](3456-slow-upgrade-leaves-two-voters.md). Otherwise the status names that node as the next to upgrade.

**Tests.** `UpgradeTextTest.anOldNodeThatARaisedGroupWaitsForIsNext`.
