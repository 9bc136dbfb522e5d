# 1902. A participant's transaction began before the advice that chooses its tenant

**Found by.** A model that wrote none of the code, on real processes.

**How it showed.** With advice of order 0, sales were debited in the wrong database, or not at all.

**Cause.** The starter began the transaction, and then called the bean's proxy.

**Fix.** `PreparingAdvice` begins it at the place of Spring's own advice, in a copy of the proxy. A route to another database is then seen, and refused.

**Test.** The rows `advised` and `advisedPlainly` of `ManagersIT`.

**Cost.** One proxy for each prepare of such a bean. What that advice writes is no longer part of the transaction, as elsewhere in Spring.

**Since then.** That placement lost writes too, so [advice is now refused](1960-advice-misses-the-transaction.md), and `PreparingAdvice` is gone.
