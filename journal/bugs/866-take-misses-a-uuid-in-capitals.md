# 866. The client's typed take misses a UUID in capitals, which its read returns

**Who found it.** An outside review.

**Cause.** The client reads with `UUID.fromString`, but told the node that a UUID has one spelling.

**Fix.** An outline has the kind `UUID`, which a shard brings into its normal form with that same method. Refusing the spelling in the client's reads would have agreed with workflows, but broken readers that work today.

**Test.** `TypedTakesIT.aUuidIsFoundInEachSpellingThatIsRead`.

**Cost.** The typed take of a record with a UUID carries an outline, as one with a time does. The kind is part of format 10.
