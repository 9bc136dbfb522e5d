# A backup over a slow link never finished

## How it showed

The outside review found it.

With 64 shards and 0.8 MB/s, every try ended after a minute with "its image is gone".

## Cause

A node drops an image that nobody has asked for in 60 s, and the shards take turns. Two more fixed times lay behind that one: the client gave
any response 30 s, and a restore sent a piece of every shard at once, with 15 s for each.

## Fix

The command asks for each unfinished image every 5 s. The client gives up a response only once its body has stopped growing. A restore has
four pieces in flight, and each piece of a backup or a restore gets five minutes.

What is left: a restore needs a link of about 50 kB/s for the largest pieces. On a slower one it may fail, and says so.

## Test

`BackupTest.anImageIsKeptAliveWhileNoPieceOfItIsFetched`, and the client's `TransportTest.aResponseThatKeepsArrivingMayTakeLongerThanItsTimeout`.
Both failed before. `RestoreTest.aSmallPieceMayWaitLongBehindOthers` covers the finding below.

## Cost

One small request for each shard every 5 s, which the audit log records. An older node keeps the image too, though it answers 409. The
client copies each response once more. A piece waits five minutes, and not 15 s, before it passes over a node that is frozen.

## Review

A second reviewer found that a restore at 60 kB/s still failed. The first fix sized each timeout by its own piece, and a small piece waited behind large ones.
All pieces now have the same five minutes.

A third reviewer reset the connections of a link of 60 kB/s once, after 25 s. The backup failed: a piece had been under way for longer than the client's patience, so it got no second attempt.
Each piece now gets three tries (`RestoreTest.aPieceIsSentAgainThoughItsConnectionBrokeAfterThePatienceWasOver`). The same backup and its restore, each with a reset, then ended with the right tuples. A cluster that is gone is now given up after three times the patience.
