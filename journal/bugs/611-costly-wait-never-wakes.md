# 611. A wait that is costly to count does not wake while the memory for watches is full

## How it showed

The first case was read from the code: a wait whose match needs a counter. Testing it found a second. A cheap wait did not wake either, if 200 others on its channel came before it and each examined 500 tuples.

## Cause

A shard counted a claim that it had no room to watch only as it arrived, if it needed no counter and its batch had not used up one task's budget. Homes send their watches again in the same order, so the same claims were skipped each time.

## Fix

Skipped claims queue in `UnwatchedCounts`, where each gets a slice and its counter. The queue has 256 KiB for each shard's leader. Beyond that the lot decides, so every claim has a chance at every poll.

Two other ways were rejected on paper. Waking such workflows blindly would load them all twice a minute. Holding a batch's answer until it is counted would be fair without a lot, but would put all the home's other watches behind the builds of counters.

## Test

`ManyWaitsTest.oneThatNeedsACounterWakesToo` and `soDoesOneBehindMoreThanATaskCanCount`. Both failed before.

## Cost

A shard that is out of room builds counters at each poll, one at a time. With many thousands of costly waits, one may need many polls. That was not measured.
