# 100. The Java client's take missed a tuple that it had just read

## How it showed

A tester of the clients put tuples over HTTP: a time as JavaScript writes it, an `Optional` left out, a set in another order. The Java client read each as a record,
and its take of that record aborted as `no-match`. A take of a record without components took `{"reservedFor": "ann"}`, and left `{}`.

## Cause

The take sent the record's JSON as a `match`. A transaction has no types, so it compares JSON, and an empty `match` fits any tuple.

## Fix

`Spellings` remembers the stored JSON of a record that was read, if its own JSON would miss that. The take then asks for `exactly` the stored tuple. A unit is `exactly` `{}`.

What is left: a record that did not come from `read(channel)` is still compared as Java spells it. The take then aborts, and changes nothing.
Reading the channel first was passed over, since a repeat of the transaction would have another body and get 409. The fix that is left to try is to send the record's outline
([28](28-equal-tuple-not-matched.md)). That adds to the public API, and the client would need its own `OutlineBuilder`.

## Test

`TypedTakesIT`. Two cases failed before the fix, and the third shows what is left.

## Cost

A typed read also writes each record, to compare the two. A transaction that takes a unit has another body than before, so its repeat by a newer client gets 409.

## Review

A second tester put a record that was read on another channel, and could not take it there: the first fix asked for the stored form everywhere. It now holds only on the channel
that the record came from, where a put writes it too (`aRecordThatWasReadIsFoundWhereverItIsPut`).
