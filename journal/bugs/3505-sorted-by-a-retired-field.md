# `readFirst` sorted a variant by a field that it did not declare

**Found by.** An outside review, on real processes.

**How it showed.** Quotes were sorted by `shipping.cents`. An old `Pickup` still had that field in its JSON, and came first, although the program read it as having no price.

**Cause.** A range on a variant's field also tests the variant. The order had no such test, so the shard sorted every variant by the JSON name.

**Fix.** The workflow corrects the shard's order, in `ProgramOrder`. Such a tuple belongs among those without a value, at the end, so the shard can only give it too early.
The workflow reads on until it has as many tuples in their right places as it asked for, sorts what it has, and returns the first. It claims all that it has read. `peekFirst` and private channels use the same class.

**Not chosen.** The test of the variant as a part of the order. A node of 3235b326 would keep that unknown field and ignore it, and build an index that the new release takes for another. A workflow cannot wait for the end of a roll.

**Parked workflows** replay what they had found, in the order that it had. A migration looks again if the new record retires the field of a tuple that was found.

**Test.** `VariantOrderTest`, with and without an index, for each limit up to beyond the priced tuples.

**Cost.** The workflow also depends on the tuples that came too early, and holds them in its journal. With very many of those it meets the limits of a `readAll`.
