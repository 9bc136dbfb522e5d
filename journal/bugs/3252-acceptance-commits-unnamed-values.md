# 3252: `resume --accept` commits values that the pause never named

**Found by.** An outside review of release 0.6, on three real nodes. A review of the console found two of its cases too, as 3401 and 3402.

**How it showed.** The pause named three changes of four, or a new supplier but not its price, or cut two tuples short so that they read alike. The operator accepted, and 90,000 was committed.

**Cause.** The pause was worded from the false matches, and the commit came from a replay.

**The fix.** The pause names all that differs between the two commits: the result, the takes and puts, and the calls and children that follow. Of a long value it names the fields that differ, and a long difference is shown and accepted in parts. See [the rules of time and outputs](../times-outputs-and-guesses.md) for what an acceptance is bound to.

**Tests.** `AcceptancesTest`. The planted bug `acceptance-covers-any-change`.

**Cost.** A pause of release 0.6 that is accepted after the upgrade pauses once more, with the whole difference.

**Wrong guesses.** The first form bound an acceptance to the text of the difference alone, and refused one of over 2,000 characters. Then nobody could ever accept an order that debits a busy budget after its approval, since that text changes with every debit.
