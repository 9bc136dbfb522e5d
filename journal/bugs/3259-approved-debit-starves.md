# 3259: An approved debit starves if it had read the same budget before

**Found by.** An outside review of release 0.6, on three real nodes.

**How it showed.** An order read a budget, got an approval, and debited that budget. It had not committed after 60 s and 575 rewinds, while 13,820 younger debits did.

**Cause.** Both of its matches were false. The review had it rerun from its take alone, and it then spent its turn on an attempt that had to fail, since its read was still false. By its next turn the take was false again.

**The fix.** `ConflictRetry` remembers which claims a retry has left false, and `Finish` has those reviewed before the attempt, within the same turn. Such a workflow leaves the chains, since that review must see committed tuples.

**Tests.** `BusyBudgetTest`.

**What it costs.** Such an order holds the counter for a turn of its own, with two reviews and an append in it.
