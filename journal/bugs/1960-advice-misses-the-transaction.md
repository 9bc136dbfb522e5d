# 1960: Advice still missed a participant's transaction

**Found by.** A model that wrote none of the code, when it attacked the fix of [1902](1902-transaction-begins-before-advice.md) on a real Spring application with row security.

**How it showed.** Three sales committed, and none was debited, in each of three set-ups:

- Advice behind Spring's transactions sets the tenant, and the participant has no `@Transactional`.
- Advice opens a `TransactionTemplate`, and sets the tenant in it.
- A second proxy wraps the bean.

**Cause.** The starter began the transaction where it guessed that Spring would. The tenant was then set outside the transaction that was prepared, and the update changed no row.

**Options.**

| Option | Verdict |
| --- | --- |
| Place the transaction better | Each of two placements has lost writes. Advice may belong before the transaction or inside it, and nothing says which. |
| Check that the transaction wrote something | It would miss a method that writes an entry and misses its debit. |
| **Refuse all advice but Spring's own for `@Transactional`** | Chosen. `PreparingAdvice` is deleted. `@PreAuthorize` or `@Timed` must move to a bean that the method calls. |

**What the first draft missed.**

- It cast each proxy to `Advised`. An opaque proxy around Spring's transaction proxy passes those calls inward, so its own advice stayed hidden. `AdviceCheck` now reads the configuration from the proxy's handler, and refuses the bean if it cannot.
- A `TransactionInterceptor` with rules by method name can say `REQUIRES_NEW`, which `Declarations` never saw. Only the interceptor for annotations is accepted.
- A service with a scoped proxy stopped the application's start, since the proxy and its target both counted as services. That was an older bug, and is fixed too.

**Test.** `TenantsIT`, and `DeclarationsTest` for the start. The rows `advised` and `advisedPlainly` of `ManagersIT` now demand the refusal.
