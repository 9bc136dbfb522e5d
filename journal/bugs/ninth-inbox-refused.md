# A ninth inbox was refused

## How it showed

Of 300 lists that came to one lane at once, all but eight got 429.

## Cause

Lists were for operators, and shared a limit of eight with inspections. Labels made them part of users' pages. Their responses also shared one thread, and its queue of 32, with replays.

## Fix

`Turns` lets up to 1,000 wait in order. Lists are written by a thread of their own.

| Other options | Why they lost |
| --- | --- |
| Raise the limit | Each running list holds a page of every shard, and all of them would land on the shards' lanes together, ahead of commits. |
| Leave it to clients to repeat | The Java client does, but a browser or `curl` does not. |

## Test

`InspectorTest.hundredsOfListsAtOnceAllGetTheirPage` and `aFloodOfListsIsRefusedInPartAndLeavesNothingBehind` failed before the fix. On real nodes, 200 readers got all their 1,000 pages.

## Cost

One thread. While a shard is silent each list takes 3 s, so a lane then serves under three a second. The rest now wait over 10 s for their 429, and the console's activity waits among them.

Later, a list stopped waiting for a shard that has no leader, once the view also has most of its voters down (`Outages.isDown`). Either sign alone would do harm: the first drops a shard during any election,
and the second for a moment after it is back. Until the view says so, or if the control group is down too, a list still takes 3 s. The test is `StuckCommitsTest.aListDoesNotWaitForTheShardAndHasItAgainOnceItIsBack`.
