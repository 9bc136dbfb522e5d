# 992: A pattern held the workflow's id, and was not guarded

**Found by.** A model that wrote none of the code, on real nodes.

**How it showed.** An approval of 900 paid 5,000, with `where(Ok::about, flow.id() + "/buyer")`, or with a field of a sealed type.

**Cause.** The id counted only as a whole value, and only in the top conditions.

**Fix.** `Addressee` finds it as a word of any text in any condition, also for a `read`.

**Test.** `AddresseeTest`. The simulation's programs have the id only in keys.
