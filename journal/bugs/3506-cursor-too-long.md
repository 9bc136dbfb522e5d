# An ordered read refused its own cursor

**Found by.** An outside review, on real processes.

**How it showed.** The next row's sort value had 800 kB. The cursor held it in Base64, and sending it back got 413.

**Cause.** The limit of 1 MiB on a body also counted the cursor, which can be a third larger than the largest tuple.

**Fix.** The limit of a read's body leaves out its `after`. Both together may have 3 MiB.

**Not chosen.** The shortest prefix that separates two rows does not help if their values are equal, or differ only at the end. Sorting by a bounded prefix would make the order untrue.

**Test.** `OrderedReadsIT.aCursorMayHoldTheLongestValue`, whose values differ in their last character.

**Cost.** A read's body is refused at 3 MiB without being parsed, where it was at 1 MiB.
