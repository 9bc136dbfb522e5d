# A new or lower rate began up to 32 turns late

It cost time, and the timeouts of the calls that waited.

## How it showed

In virtual time, deploys changed a service's limit and rate under load. After `--rate bank=4/s` no call went for some seconds.

## Cause

`PermitDesk` makes the next permit wait one turn for each of the last batch. A batch under a high rate, or under none, has up to 32, and those were paid for in turns of the new rate.
At `100/h` that works out at 19 minutes.

## Fix

The last batch counts as no more than a batch of the present rate. Nothing changes while the rate stays the same.

## Test

`ChangedRateTest`.

## Cost

None that is promised: earlier calls of the old rate never counted against the new one either.
