# 29. `absent` committed for a tuple that a read showed

## How it showed

The outside review found it.

After puts of the prices 10.50 and 10.500, a read showed two of `{"price": 10.5}`. A take of `exactly` that was `no-match`, and `absent` of it committed.

## Cause

A read merges tuples that are equal as JSON, while a transaction's `exactly` compared the stored bytes.

## Fix

A tuple that has a number is compared by value. The journal's digest of the match is unchanged, so running transactions go on.

## Test

`EqualValuesTest.aTransactionFindsAndTakesAnyValueAsAReadShowsIt`.

## Cost

Such a match asks the shard in place of guessing, and builds one index on a large channel. From format 7 on, its pattern has an empty outline.

## Review

A second reviewer ran transactions with 1,000 `exactly` takes or `absent` conditions, which held. These were found, and both came with the fix:

- A consumer failed on `{"p": 10.50}`, while a healthy run had the older `{"p": 10.500}`. The move to the dead letters took the older one, and both ended there as 10.50.
- On a large channel that already had its 24 indexes, 40 `absent` conditions with a number aborted as `too-costly`.

Both were then repaired, with cases in `EqualValuesTest`. A trigger's own transaction takes by bytes again, and the spare indexes of [28](28-equal-tuple-not-matched.md) serve transactions too.

Another reviewer ran those cases again. The spare indexes held. So did 4,000 random operations on a small channel, with failovers, and 19 transactions that were sent under
format 6 and repeated under 7, nine of them unanswered when all nodes were killed.

The repair for triggers did not hold: with a real consumer, both tuples still ended in the dead letters as 10.50. A trigger's move only reads `fermata.triggers`, and the repair and its test expected it to take there.
That is now repaired, and `TriggersTest.aDeadLetterIsTheVeryTupleThatFailedAndNotOneOfEqualValue` has the reviewer's case with a real consumer.

A third reviewer ran transactions with `-0.0`, exponents, nested numbers, counts across scales, and `exactly` beside a `match` of the same tuples. All held.
