# 1250. A proxy for one of two survivors let a term be led twice

**Who found it.** [The model](../experiments/model/Identity.java), after 8 million states, before the fix of [61](61-dropped-voter-cannot-stand-in.md) was merged. By then 3,600 random walks of the real code had passed.

**How it showed.** A and B are the survivors, and A stops. C is elected by B, and by B as A's proxy. B loses its disk. A and the blank B are unanimous, for the same term.

**Cause.** A term had to be on a majority of disks, so that every unanimous vote hears of it from one that is sound. Two survivors are unanimous without the third disk.

**Fix.** While their naming binds, each term and fence must be on both survivors' own disks. So a proxy first has the naming voided, which the next commit needs anyway.

**Test.** `TWO_SURVIVORS_STORE_EACH_TERM` in `RulesTest`. It takes five steps in order, which the walks did not reach. The fix costs nothing.
