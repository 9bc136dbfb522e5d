# 100. The Java client's take missed a tuple that it had just read

## How it showed

A tester of the clients put tuples over HTTP: a time as JavaScript writes it, an `Optional` left out, a set in another order. The Java client read each as a record,
and its take of that record aborted as `no-match`. A take of a record without components took `{"reservedFor": "ann"}`, and left `{}`.

## Cause

The take sent the record's JSON as a `match`. A transaction has no types, so it compares JSON, and an empty `match` fits any tuple.

## Fix

`Spellings` remembers the stored JSON of a record that was read, if its own JSON would miss that. The take then asks for `exactly` the stored tuple. A unit is `exactly` `{}`.

A record that did not come from `read(channel)` was still compared as Java spells it. If its type has several spellings, the client now sends its outline ([28](28-equal-tuple-not-matched.md)) with the transaction.
The node keeps outlines apart from the input, so a repeat with or without them is the same transaction. That lets the client send it again without them when an older node refuses them.
Reading the channel first was passed over, since a repeat would then have another body and get 409.

The take still compares as Java spells it until format 8 is on, and if the node refuses the outline: over 16 KiB, 256 names in one type, a name of 100 characters, or an alias that two fields share.
Those limits are there because any client may send an outline, and shards apply it to all tuples of the channel.

## Test

`TypedTakesIT`. Two cases failed before the first fix, and three before the outlines.
The tester's script passed when it was run again on real nodes at `5b7ccb4f`: each of its four takes took its tuple.

## Cost

A typed read also writes each record, to compare the two. A transaction that takes a unit has another body than before, so its repeat by a newer client gets 409.
Outlines add a field to the HTTP API and to a start. Such a take uses one index of whole tuples, as a workflow's `exactly` does.

## Review

A second tester put a record that was read on another channel, and could not take it there: the first fix asked for the stored form everywhere. It now holds only on the channel
that the record came from, where a put writes it too (`aRecordThatWasReadIsFoundWhereverItIsPut`).

A tester of this fix let 16,500 takes share an outline of 15 KB. That took 16 s, and six at once stalled other clients for 4 s. The copies of a transaction's outlines may now come to 4 MiB.
An outline could also push a request over 1 MiB, so the client goes without it after a 413 too. Both have a test in `TypedTakesIT`, which failed before.

## What is left

A take whose outline is refused is compared as the JSON that Java writes, as before. `TypedTakesIT.soDoesOneWhoseOutlineIsRefused` is expected to fail.

## Since then

Such a take now throws if it finds nothing, and the old editions are gone. [Values](../values.md) says how.
