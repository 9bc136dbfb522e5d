# 894. A node whose disk hung was never rebuilt or drained

## How it showed

A model that wrote none of the code found it on real nodes. One file system was frozen. No group was rebuilt, and a clean reboot of a second node stopped the shards that the two shared.

## Cause

The replica answered pings without its disk, so its leader never dropped it. But it could store no fence, so nobody was admitted. It also offered to hold tokens, so a peer that stopped left none.

## Fix

A replica whose log has waited 5 s for a write answers no ping, and its status says so. An idle disk shows no hang, so it is made to write: by a stopping peer's probe, by a leader that has been told that the node is down, and [before an admission](1104-admission-voids-a-token.md).

## What lost

Answering a probe only after the write would leave no token with a holder that is merely slow. So there are two answers, and a slow holder is the last choice. Writing now and then on every idle group would cost every cluster something.

## Test

`SoundMajorityTest.aVoterWhoseDiskHangsIsReplaced`, and the two tests after it.

## Why the simulation missed it

Its disks were slow for at most six seconds. `MajorityWalk` hangs them for good, and the fault `HUNG_DISK` for a while.

## Cost

A clean stop waits for one sync on its peers. A hung replica no longer confirms reads, so a group of three with one dead and one hung loses its leader. It could not commit before either.
