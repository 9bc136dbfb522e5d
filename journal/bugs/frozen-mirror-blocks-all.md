# A frozen PostgreSQL mirror blocked every other mirror

## How it showed

A tester of the clients and connectors froze a mirror inside a transaction, or cut its power. Its successor made no progress, and then nor did the mirror of another channel.

## Cause

The dead connection kept its locks. The successor's `CREATE INDEX IF NOT EXISTS` queued behind those, and every other writer behind that.

## Fix

The index is created only if it is missing. Whenever a mirror connects, which it does again after each timeout, it ends any connection of its own channel and user that has been silent in a transaction for half its patience. PostgreSQL's own timeout for idle transactions would not cover a mirror that stops in the middle of a batch.

## Test

`PostgresMirrorIT.aMirrorThatFreezesInATransactionIsOvertaken`, which failed before the fix.

## Cost

Two live mirrors of one channel can end each other's slow load of a snapshot a few times, until their patience has doubled enough.

## Review

A tester of this fix found that no table was made if the index existed in any visible schema. The mirror now looks for all three in its own (`PostgresMirrorIT.aTableThatWasDroppedIsMadeAgain`).
