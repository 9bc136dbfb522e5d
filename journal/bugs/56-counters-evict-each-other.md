# 56. Counters evicted each other for ever

## How it showed

The outside review found it.

Ten transactions with eight `absent` conditions each, on one large channel, never ended. Their holds on another shard stayed, so reads got 503 and backups failed.

## Cause

A channel keeps 64 counters. Requests built theirs in turn, one counter at a time, and began again if one was gone. Once they needed over 64 together, each always found its first one evicted.

## Fix

`CounterTurns` lets one request at a time build counters on a channel, oldest first. It may need 32, so it never evicts one that it has built. Repeats of a request share its turn.
A prepare that would have to queue is refused the first two times, so that its attempt gives up its other holds and its worker waits without any.

## Test

`CountersTest`.

## Cost

A request that needs one new counter waits for all those of the requests before it. A refused prepare costs one more attempt. No format changes.

## Review

A second reviewer ran 60 random requests, of up to 110 counts on three channels, with a failover and with a channel that was emptied meanwhile. All were answered. It held.
