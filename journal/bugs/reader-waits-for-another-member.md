# A reader waited for a dead shard that only another member needed

## How it showed

By reading, and then in virtual time. Two purchases share a hold, and one of them also needs a shard that has no leader. The other commits. A check or read of its put that arrives before its settle
then waited until the first was aborted, which takes 1.5 s. No answer was wrong.

## Cause

Readers wait for a hold by its number, and were woken only when all of it had ended. A combined hold ends in shares.

## Fix

They try again whenever some members are decided. The slices of a large commit still wake nobody, since they are many and the rest follows at once.

## Test

`HotChannelTest.aReaderOfOneMembersPutDoesNotWaitForAnothersDeadShard`.

## Cost

Up to two more tries for each reader of a hold, for each settle that decides only some of its members. It was not timed.
