# 1023. A clock that is set back keeps a key alive

## Who found it

Nobody met it. The journal's own notes listed it as left open.

## How it showed

In a test, a deed with a key of one minute was still being sent after 85 s, once the clock had gone back by an hour.

## Cause

Keys aged only by their senders' wall clocks.

## Fix

They age by shard time too, and the older age counts.

## Test

`IdempotencyKeysTest.aKeyExpiresThoughTheClockIsSetBack`.

## Why the simulation missed it

Its runs are far shorter than a key's lifetime.

## Cost

Time in a backup, with a whole shard down, or between a consumer's attempts is still told by wall clocks alone.
