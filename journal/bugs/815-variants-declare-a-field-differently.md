# 815. A pattern misses a field that the variants of a sealed type declare differently

**Who found it.** An outside review.

**How it showed.** A card had an `@Omittable` fee, a time and a set, and an invoice had a plain fee, a date and a list. `where("payment.fee", 0)` and the tests of the other two counted 0 where Java saw 1, and that committed.

**Cause.** A pattern was one list of conditions, so `Conditions` had to merge the variants' declarations into one. It gave up their types and defaults to do so, and compared the JSON as written.

**Fix.** A condition can be a choice, `AnyOf`. Each group of variants that declare the field alike is translated by the code for a plain record, behind a test of the variant's name. Nothing is merged any more.
Conditions that all groups share are pulled out, so an equality keeps its index. Variants that are all alike give the same pattern on a shared channel as before.

Throwing for such a field was the other option. It would have broken programs whose variants differ harmlessly, as in `int` and `long`.

**The same mistake elsewhere.** A range over two different enums threw. `where("map.key", null)` matched a missing key on a shared channel, and not on a private one. Both are mended.

**Test.** `VariantFieldsTest`, which also demands one answer from shared and private channels. The simulation's tuples have no sealed types, and `RandomValues` had no field that two variants share.

**Cost.** A test whose alternatives share no equality scans the channel. Claims that hold an `AnyOf` are part of format 10.
