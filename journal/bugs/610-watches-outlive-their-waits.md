# 610. Watches outlive their waits

## How it showed

Simulation seed 190 at de7978bd ended with "n2 has charged 800 bytes for WATCHES", two minutes after its last workflow had ended. No answer was wrong.

## Cause

The first guess was the restore, or a pause. A trace of the subscriptions showed a split instead. It moved a home's only waiting workflow to the new shard, so the home's next leader
had nothing to tell the watched shard, and the old subscription had to run out.

A lease was checked at fixed periods. One check noted that it had been renewed, the next ended it, and a third removed its watches. That seed's lease was 43 s, so this took 130.
86109174 joined the last two steps, which hid that seed. But two leases of up to 60 s still reach the simulation's limit.

Reading for the cause found a real leak too. When a fired watch finds no room at its home, `Watches.sendAgain` sends all the workflow's claims. If the wait was under 3 s old, it still counted as one
whose observations had not been sent. If it then ended within those 3 s, they were not withdrawn, and stayed on the other shards until they fired or a leader changed.

## Fix

A subscription ends one lease after its last request. A wait that is sent again no longer counts as recent.

## Test

`SleepersTest.theWatchesOfASilentHomeLastForOneLease` and `aRecentWaitThatWasSentAgainLeavesNoWatchOnAnyShard`. Both failed before.

## Cost

A lease is now checked every 20 to 30 s, not every 30. So waits beyond the memory for watches are polled up to half as often again.
